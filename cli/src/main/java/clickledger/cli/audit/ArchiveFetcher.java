package clickledger.cli.audit;

import clickledger.client.ClickLedgerClient;
import clickledger.client.http.Response;
import clickledger.cluster.config.Tolerance;
import clickledger.core.replica.ShardId;
import clickledger.recount.Hashing;
import java.io.IOException;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Downloads files of the archive, and checks their hashes. */
record ArchiveFetcher(ClickLedgerClient client) {
    record Listed(String shard, String name, String sha256) {
        static Listed of(String shard, JsonNode file) {
            Listed listed = new Listed(
                    shard,
                    file.required("name").stringValue(),
                    file.required("sha256").stringValue());
            // Either may become the name of a file.
            if (!listed.name.matches("[\\w-]+\\.parquet") || !listed.sha256.matches("[0-9a-f]{64}")) {
                throw new IllegalStateException("the cluster listed something that is no archive file: " + file);
            }
            return listed;
        }
    }

    /** Those that a sealed period's recount read or wrote. */
    List<Listed> filesOf(String periodPath, ShardId shard) {
        return client.list(periodPath + "/archive/" + shard, "files")
                .map(file -> Listed.of(shard.toString(), file))
                .toList();
    }

    /** A replica may lack the file for a while, or hold a damaged copy that it has not repaired yet. */
    byte[] download(Listed file) throws IOException {
        for (int copy = 0; copy < Tolerance.MAX_REPLICAS; copy++) {
            Response answer =
                    client.request("GET", "/v1/archive/" + file.shard + "/" + file.name + "?copy=" + copy, null);
            if (answer.status() == 200 && Hashing.of(answer.body()).equals(file.sha256)) {
                return answer.body();
            }
        }
        throw new IOException("no replica sent a sound copy of " + file.name);
    }
}
