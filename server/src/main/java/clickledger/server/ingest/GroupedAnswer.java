package clickledger.server.ingest;

import clickledger.server.ingest.WriteAnswer.Code;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import clickledger.server.ingest.WriteAnswer.Status;
import com.fasterxml.jackson.annotation.JsonInclude;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A {@link WriteAnswer} for packed clicks, in which the items that have the same result share one. */
record GroupedAnswer(int accepted, int duplicate, int rejected, int retry, List<Group> results) {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Group(
            int[] indexes,
            Status status,
            @Nullable Code code,
            @Nullable String detail) {}

    private record Result(
            Status status, @Nullable Code code, @Nullable String detail) {}

    static GroupedAnswer of(WriteAnswer answer) {
        Map<Result, IntArrayList> alike = new LinkedHashMap<>();
        for (ItemResult item : answer.results()) {
            alike.computeIfAbsent(new Result(item.status(), item.code(), item.detail()), _ -> new IntArrayList())
                    .add(item.index());
        }
        List<Group> groups = new ArrayList<>();
        alike.forEach((result, indexes) ->
                groups.add(new Group(indexes.toIntArray(), result.status, result.code, result.detail)));
        return new GroupedAnswer(answer.accepted(), answer.duplicate(), answer.rejected(), answer.retry(), groups);
    }
}
