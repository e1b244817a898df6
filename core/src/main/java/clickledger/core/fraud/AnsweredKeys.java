package clickledger.core.fraud;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The keys of the latest requests for a rule that made none, so that a late try of theirs makes none either. */
final class AnsweredKeys {
    /** They are in each checkpoint, and a script may ask for its rule again and again. */
    private static final int MAX_KEYS = 10_000;

    /** With the rule that the request was answered with, or none if it was refused. */
    record Answer(String key, @Nullable Long ruleId) {}

    private final SequencedMap<String, Answer> answers = new LinkedHashMap<>();

    void note(Answer answer) {
        answers.putLast(answer.key(), answer);
        if (answers.size() > MAX_KEYS) {
            answers.pollFirstEntry();
        }
    }

    @Nullable
    Answer find(String key) {
        return answers.get(key);
    }

    /** Oldest first. Null if there are none, which leaves a checkpoint in format version 1. */
    @Nullable
    List<Answer> saved() {
        return answers.isEmpty() ? null : List.copyOf(answers.values());
    }
}
