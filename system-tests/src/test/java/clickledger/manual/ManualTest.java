package clickledger.manual;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.Main;
import clickledger.cluster.config.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** Holds the README and the pages under {@code docs/} to the commands, settings and pages that exist. */
class ManualTest {
    private static final Path ROOT = Path.of("..");

    /** At the start of a line, of inline code or of a shell command, and up to the end of any of those. */
    private static final Pattern COMMAND =
            Pattern.compile("(?m)(?:^ *|`|&& |\\$\\()(?:\\./)?clickledger ((?:\\\\\\n|[^`\\n#&;)])+)");

    private static final Pattern OPTION = Pattern.compile("(?<![\\w-])(--[a-z][a-z0-9-]*)");

    private static final Pattern LOCAL_LINK = Pattern.compile("]\\((?!http)([^)]+)\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)");

    static List<Path> pages() throws IOException {
        try (Stream<Path> docs = Files.walk(ROOT.resolve("docs"))) {
            return Stream.concat(Stream.of(ROOT.resolve("README.md"), ROOT.resolve("CHANGELOG.md")), docs)
                    .filter(page -> page.toString().endsWith(".md"))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("pages")
    void everyOptionBelongsToItsCommand(Path page) throws IOException {
        CommandLine clickledger = Main.commandLine();
        List<String> unknown = new ArrayList<>();
        for (String line : found(COMMAND, Files.readString(page))) {
            CommandLine command = subcommand(clickledger, line);
            if (command.getParent() != null) {
                found(OPTION, line).stream()
                        .filter(option -> command.getCommandSpec().findOption(option) == null)
                        .forEach(option -> unknown.add(option + " in: clickledger " + line));
            }
        }
        assertThat(unknown).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("pages")
    void everyLinkLeadsToAFileAndItsHeading(Path page) throws IOException {
        for (String link : found(LOCAL_LINK, Files.readString(page))) {
            String[] parts = link.split("#", -1);
            Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
            assertThat(target).exists();
            if (parts.length > 1) {
                assertThat(found(HEADING, Files.readString(target)))
                        .as(link)
                        .map(heading -> heading.toLowerCase(Locale.ROOT)
                                .replaceAll("[^\\w -]", "")
                                .replace(' ', '-'))
                        .contains(parts[1]);
            }
        }
    }

    @Test
    void everyCommandIsShownSomewhere() throws IOException {
        List<String> shown = new ArrayList<>();
        for (Path page : pages()) {
            found(COMMAND, Files.readString(page)).forEach(line -> shown.add(line.split(" ", -1)[0]));
        }
        assertThat(shown).containsAll(Main.commandLine().getSubcommands().keySet());
    }

    @Test
    void theSettingsPageHasEverySettingWithItsDefaultAndNoOther() throws IOException {
        List<String> rows = Files.readAllLines(ROOT.resolve("docs/settings.md")).stream()
                .filter(line -> line.startsWith("| `"))
                .toList();
        List<Setting<?>> settings = Stream.concat(Setting.OF_CLUSTER.stream(), Setting.OF_NODE.stream())
                .toList();

        assertThat(rows.stream().flatMap(row -> codeInCell(row, 1).stream()))
                .containsExactlyInAnyOrderElementsOf(
                        settings.stream().map(Setting::name).toList());
        for (Setting<?> setting : settings) {
            if (!setting.fallback().isEmpty()) {
                assertThat(rows)
                        .filteredOn(row -> codeInCell(row, 1).contains(setting.name()))
                        .allSatisfy(row -> assertThat(codeInCell(row, 2)).contains(setting.fallback()));
            }
        }
    }

    private static CommandLine subcommand(CommandLine root, String line) {
        CommandLine command = root;
        for (String word : line.split(" ", -1)) {
            if (!command.getSubcommands().containsKey(word)) {
                break;
            }
            command = command.getSubcommands().get(word);
        }
        return command;
    }

    private static List<String> codeInCell(String row, int cell) {
        return found(Pattern.compile("`([^`]+)`"), row.split("\\|", -1)[cell]);
    }

    private static List<String> found(Pattern pattern, String text) {
        return pattern.matcher(text).results().map(match -> match.group(1)).toList();
    }
}
