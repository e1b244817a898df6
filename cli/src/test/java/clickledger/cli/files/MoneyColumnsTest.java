package clickledger.cli.files;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No credit or void is sent without a column that may change what it means. */
class MoneyColumnsTest {
    private static final String CREDITS = "credits send --kind pricing --reason why";

    @TempDir
    Path folder;

    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();

    @ParameterizedTest
    @CsvSource({
        "Transaction Type,Debit,80",
        "entry_type,charge,80",
        "is_debit,true,80",
        "sign,-,80",
        "direction,DR,80",
        "type,Debit Memo,80",
        "type,surcharge,80",
        "Dr/Cr,CR,-80",
        "type,refund,-80",
        "DC,D,80",
        "S/H,S,80",
        "S/H,H,-80",
        "Posting Key,40,80",
        "+/-,-,80",
        "side,debit,80",
        "side,credit,-80",
        "Posting Type,debit,80",
        "debit_flag,true,80",
        "CdtDbtInd,DBIT,80",
        "action,charge,80",
        "reversal,true,80",
        "dry_run,true,80",
        "Amount,0.8,80",
        "period,2027-01-05,80"
    })
    void aCreditThatTheApiWouldRefuseIsRefusedByItsColumn(String column, String word, long micros) throws IOException {
        assertRefused(
                CREDITS,
                "credit_id,advertiser_id,amount_micros,%s\nc,17,%d,%s".formatted(column, micros, word),
                column);
        assertRefused(
                CREDITS,
                json("{'credit_id':'c','advertiser_id':17,'amount_micros':%d,'%s':'%s'}"
                        .formatted(micros, column, word)),
                column);
    }

    @Test
    void aDirectionThatAgreesAndANotePass() throws IOException {
        String rows =
                "credit_id,advertiser_id,amount_micros,Entry Type,ticket_id\na,1,8,CR,7\nb,1,-8,Debit,7\nc,1,8,,7";
        assertThat(run(CREDITS, rows)).as(err.toString()).isZero();
        assertThat(out.toString()).hasLineCount(3);
    }

    @Test
    void neitherASecondColumnNorATimeOfReceiptHidesADirection() throws IOException {
        assertRefused(CREDITS, "credit_id,advertiser_id,amount_micros,type,type\nc,1,8,debit,credit", "type");
        assertRefused(CREDITS, "credit_id,advertiser_id,amount_micros,type,received_at\nc,1,-8,credit,today", "type");
        assertRefused(CREDITS, "credit_id,advertiser_id,amount_micros,x,x\nc,1,8,D,C", "x is D");
    }

    @Test
    void aDirectionThatAgreesPassesUnderAnyName() throws IOException {
        String rows = "credit_id,advertiser_id,amount_micros,DC,ticket\na,1,8,C,-\nb,1,-8,D,7";
        assertThat(run(CREDITS, rows)).as(err.toString()).isZero();
        assertThat(out.toString()).hasLineCount(2);
        assertThat(run(CREDITS, "credit_id,advertiser_id,amount_micros,S/H\na,1,8,H\nb,1,-8,S"))
                .as(err.toString())
                .isZero();
        assertThat(out.toString()).hasLineCount(4);
    }

    @ParameterizedTest
    @CsvSource({
        "action_type,retract",
        "retract,true",
        "retract,1.0",
        "is_fraud,false",
        "verdict,valid",
        "%,50",
        "$,0.10"
    })
    void aRowThatSaysItIsNoVoidIsNotVoided(String column, String word) throws IOException {
        assertRefused("void", "click_id," + column + "\nc," + word, column);
        assertRefused("void", json("{'click_id':'c','" + column + "':'" + word + "'}"), column);
    }

    @ParameterizedTest
    @CsvSource({
        "currency_code,JPY,true",
        "Cost Currency,JPY,true",
        "ccy,jpy,true",
        "ccy,Japanese Yen,true",
        "user_currency,JPY,false",
        "'currency,ccy','USD,JPY',false"
    })
    void aCostsCurrencyIsSentForTheClusterToJudge(String column, String code, boolean isSent) throws IOException {
        String rows =
                "click_id,advertiser_id,ad_id,event_time,cost_micros," + column + "\nc,1,1,1799150403000,5," + code;
        assertThat(run("import", rows)).as(err.toString()).isZero();
        assertThat(out.toString().contains(json("'currency':'JPY'"))).isEqualTo(isSent);
    }

    @Test
    void aCreditsCurrencyIsSentUnderAnyName() throws IOException {
        assertThat(run(CREDITS, "credit_id,advertiser_id,amount_micros,devise\nc,1,8,JPY"))
                .isZero();
        assertThat(out.toString()).contains(json("'currency':'JPY'"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ", "None", "#N/A", "NULL"})
    void anUnmarkedRowOfASheetIsNotVoided(String mark) throws IOException {
        assertThat(run("void", "Click ID,Action\r\nhonest," + mark + "\r\nbot,Void\r\n"))
                .isOne();
        assertThat(out.toString()).contains("bot").hasLineCount(1);
        assertThat(err.toString()).contains("rows:2: action");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ",'action':null", ",'action':''"})
    void anUnmarkedObjectIsNotVoided(String mark) throws IOException {
        String honest = "{'click_id':'honest'" + mark + "}\n";
        assertThat(run("void", json(honest + "{'click_id':'bot','action':'void'}\n" + honest)))
                .isOne();
        assertThat(out.toString()).contains("bot").hasLineCount(1);
        assertThat(err.toString()).contains("rows:1: action is missing", "rows:3: action is missing");
    }

    @ParameterizedTest
    @ValueSource(strings = {"dry_run", "Refund Percent", "cost_micros", "ad_id", "Account", "Clicked At"})
    void aVoidThatTheApiWouldRefuseIsRefusedByItsColumn(String column) throws IOException {
        assertRefused("void", "click_id," + column + "\nc,1", column);
        assertRefused("void --retract", json("{'click_id':'c','" + column + "':true}"), column);
    }

    @ParameterizedTest
    @ValueSource(strings = {"retracted", "False Positive", "withdrawn"})
    void aStatusThatSaysNoVoidRefusesTheRow(String status) throws IOException {
        assertRefused("void", "click_id,status\nc," + status, "status");
        assertRefused("void", json("{'click_id':'c','status':'" + status + "'}"), "status");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "click_id,status\nc,confirmed",
                "{\"click_id\":\"c\",\"status\":{\"code\":7}}",
                "click_id,score,type,case_id,percent\nc,1,bot,7,",
                "click_id,advertiser_id,Account\nc,17,Acme",
                "click_id,fraud,ivt\nc,true,false",
                "click_id,is_fraud,category\nc,false,accidental",
                "click_id,advertiser_id,Ad ID,event_time,cost_micros,source,currency\nc,17,1,1799150403000,5,pub,USD"
            })
    void notesAndAClicksOwnFieldsSpoilNoVoid(String rows) throws IOException {
        assertThat(run("void", rows)).as(err.toString()).isZero();
        assertThat(out.toString()).hasLineCount(1);
    }

    private static String json(String text) {
        return text.replace('\'', '"');
    }

    private void assertRefused(String command, String rows, String column) throws IOException {
        err.getBuffer().setLength(0);
        assertThat(run(command, rows)).isOne();
        assertThat(out.toString()).isEmpty();
        assertThat(err.toString()).contains(column);
    }

    private int run(String command, String rows) throws IOException {
        Path file = Files.writeString(folder.resolve("rows"), rows);
        return Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(Stream.concat(Stream.of(command.split(" ")), Stream.of("--dry-run", file.toString()))
                        .toArray(String[]::new));
    }
}
