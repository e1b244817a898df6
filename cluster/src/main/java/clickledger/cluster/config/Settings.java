package clickledger.cluster.config;

import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Values of settings, all checked on construction. */
public final class Settings {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private final SortedMap<String, String> texts;

    /** Fails with a {@link ConfigException} on a name that is not among {@code allowed}, or a wrong value. */
    public Settings(Map<String, String> texts, List<Setting<?>> allowed) {
        this.texts = new TreeMap<>(texts);
        this.texts.forEach((name, text) -> allowed.stream()
                .filter(setting -> setting.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new ConfigException("unknown setting " + name + "; the settings here are "
                        + allowed.stream().map(Setting::name).collect(Collectors.joining(", "))))
                .parse(text));
    }

    /** Reads a node's settings. */
    public static Settings read(Path file) throws IOException {
        Properties properties = new Properties();
        try {
            properties.load(new StringReader(Files.readString(file).replace(BYTE_ORDER_MARK, "")));
        } catch (CharacterCodingException _) {
            throw new ConfigException(file + " is not UTF-8 text");
        }
        Map<String, String> texts = properties.stringPropertyNames().stream()
                .collect(Collectors.toMap(name -> name, name -> properties.getProperty(name, "")));
        return new Settings(texts, Setting.OF_NODE);
    }

    /** Writes those that belong to a node. */
    public void write(Path file) throws IOException {
        String text = texts(Setting.OF_NODE).entrySet().stream()
                .map(setting -> setting.getKey() + "=" + setting.getValue().replace("\\", "\\\\") + "\n")
                .collect(Collectors.joining());
        Durable.replace(file, text.getBytes(StandardCharsets.UTF_8));
    }

    /** The value or the default; nothing if the setting has neither. */
    public <T> Optional<T> find(Setting<T> setting) {
        String text = texts.getOrDefault(setting.name(), setting.fallback());
        return text.isEmpty() ? Optional.empty() : Optional.of(setting.parse(text));
    }

    public <T> T get(Setting<T> setting) {
        return find(setting).orElseThrow(() -> new ConfigException("setting " + setting.name() + " is missing"));
    }

    /** Those of {@code offload.url} and {@code offload.mirror} that are given. */
    public List<BucketUrl> offloadUrls() {
        return Stream.concat(find(Setting.OFFLOAD_URL).stream(), find(Setting.OFFLOAD_MIRROR).stream())
                .toList();
    }

    boolean has(Setting<?> setting, String text) {
        return find(setting).equals(Optional.of(setting.parse(text)));
    }

    /** The texts that were given for some of the settings. */
    public SortedMap<String, String> texts(List<Setting<?>> wanted) {
        SortedMap<String, String> chosen = new TreeMap<>(texts);
        chosen.keySet().retainAll(wanted.stream().map(Setting::name).toList());
        return chosen;
    }
}
