package clickledger.simulation;

import static clickledger.core.replica.ShardId.CONTROL;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.aside.SetAside;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.credits.CreditEntry;
import clickledger.core.credits.CreditRequests;
import clickledger.core.credits.GivenCredit;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.fraud.RuleTerms;
import clickledger.core.tokens.Role;
import clickledger.core.tokens.Token;
import clickledger.core.tokens.TokenRequests;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Credits and rules that only one node still has are set aside, from its log or from its checkpoint. */
class LostControlHistoryTest {
    private final ForkSchedule schedule = new ForkSchedule(1);
    private final Inspector inspector = new Inspector(schedule.world());
    private final SetAsideOperator operator = new SetAsideOperator(schedule.world());

    /** So many fill a volume. */
    @ParameterizedTest
    @CsvSource({"false, 3", "true, 3", "true, 3000"})
    void creditsAreEnteredOnceWhenAnOperatorSendsThemAgain(boolean checkpointed, int lost) {
        schedule.loseControlHistory(
                () -> enter("alice", 0, 1),
                () -> {
                    enter("alice", 1, 2);
                    enter("bob", 2, 1 + lost);
                },
                checkpointed);
        assertThat(credits()).hasSize(1);
        assertThat(operator.list()).isNotEmpty().allMatch(item -> item.shard().equals(CONTROL.toString()));
        assertThat(problems().contains("nothing need be lost")).isEqualTo(!checkpointed);
        enter("carol", lost, 1 + lost);

        assertThat(operator.resend().stored()).isEqualTo(lost - 1);

        assertThat(operator.list()).isEmpty();
        assertThat(credits()).extracting(CreditEntry::credit).containsExactlyInAnyOrderElementsOf(credits(0, 1 + lost));
        assertThat(credits().subList(0, 4))
                .extracting(CreditEntry::author)
                .containsExactly("alice", "carol", "alice", "bob");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rulesAndRetractionsAreListedUntilTheyAreMadeAgain(boolean checkpointed) {
        schedule.loseControlHistory(
                () -> {
                    create(71);
                    create(72);
                },
                () -> {
                    create(73);
                    inspector.ask(CONTROL, new RuleRequests.Retract(2, "bob"));
                },
                checkpointed);
        assertThat(problems())
                .contains("advertiser_id 73", "retract rule 2 again")
                .doesNotContain("advertiser_id 71");

        create(74);
        create(73);
        operator.resend();
        assertThat(problems()).contains("retract rule 2 again").doesNotContain("advertiser_id");

        inspector.ask(CONTROL, new RuleRequests.Retract(2, "bob"));
        operator.resend();
        assertThat(operator.list()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLastOperatorsRevocationIsListedUntilThereIsAnother(boolean checkpointed) {
        TokenRequests.Create heir = new TokenRequests.Create("heir", Role.OPERATOR, null, "heir's", "test");
        schedule.loseControlHistory(
                () -> inspector.ask(CONTROL, new TokenRequests.Create("edge", Role.INGEST, null, "edge's", "test")),
                () -> {
                    inspector.ask(CONTROL, heir);
                    inspector.ask(CONTROL, new TokenRequests.Revoke("edge", "heir", "admin's"));
                    inspector.ask(CONTROL, new TokenRequests.Revoke(Token.ADMIN, "heir", "admin's"));
                },
                checkpointed);
        assertThat(problems()).contains("the token admin was revoked, but works");
        assertThat(revoked()).containsExactly("edge");

        inspector.ask(CONTROL, heir);
        operator.resend();

        assertThat(revoked()).containsExactly(Token.ADMIN, "edge");
        assertThat(operator.list()).isEmpty();
    }

    @Test
    void aRuleThatMayHaveBeenRetractedIsNotAskedFor() {
        schedule.loseControlHistory(
                () -> create(71),
                () -> {
                    create(72);
                    inspector.ask(CONTROL, new RuleRequests.Retract(2, "bob"));
                    create(73);
                },
                false);

        assertThat(problems())
                .containsPattern("advertiser_id 72[^;]* may have been retracted: bob retracted lost rule 2")
                .doesNotContainPattern("create the rule again[^;]*advertiser_id 72")
                .containsPattern("create the rule again[^;]*advertiser_id 73");
    }

    private List<String> revoked() {
        return inspector.ask(CONTROL, new TokenRequests.ListTokens("", 10)).tokens().stream()
                .filter(token -> token.revoked() != null)
                .map(Token::name)
                .toList();
    }

    private String problems() {
        return operator.list().stream().map(SetAside.Item::problem).toList().toString();
    }

    private void create(long advertiserId) {
        long fromMs = schedule.world()
                .spec()
                .calendar()
                .startMs(schedule.world().spec().firstPeriod());
        RuleTerms terms =
                new RuleTerms(new ClickFilter(advertiserId, null, null, fromMs, fromMs + 60_000), null, null, null);
        inspector.ask(CONTROL, new RuleRequests.Create("key-" + advertiserId, terms, "alice"));
    }

    private void enter(String author, int from, int to) {
        inspector.ask(CONTROL, CreditRequests.Store.of(author, credits(from, to), false));
    }

    private static List<GivenCredit> credits(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(n -> new GivenCredit(
                        "c" + n, 7, 1000 + n, GivenCredit.Kind.GOODWILL, "x".repeat(200), null, null, null))
                .toList();
    }

    private List<CreditEntry> credits() {
        return inspector
                .ask(CONTROL, new CreditRequests.ListEntries("test", null, null, 0, 10_000))
                .unpack();
    }
}
