package clickledger.cli;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.audit.ExportCommand;
import org.junit.jupiter.api.Test;

class MainTest {
    @Test
    void onlyTheNamedSubcommandIsSetUp() {
        int all = Main.commandLine().getSubcommands().size();

        assertThat(Main.subcommandsFor("export", "--help")).containsExactly(ExportCommand.class);
        assertThat(Main.subcommandsFor("--help")).hasSize(all);
        assertThat(Main.subcommandsFor("exprot")).hasSize(all);
        assertThat(Main.subcommandsFor()).hasSize(all);
    }
}
