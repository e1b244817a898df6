package clickledger.cluster.files;

import clickledger.core.io.Format;
import java.util.List;

/**
 * The note beside a checkpoint of the files and other parts that its replica has from others. Without it a copy of a wrong file would pass
 * for a second opinion after the next start.
 *
 * @param names the latest first
 */
@Format(value = "files.copied", since = 4)
record Copied(List<String> names) {}
