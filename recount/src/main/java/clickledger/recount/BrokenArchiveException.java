package clickledger.recount;

import java.nio.file.Path;

/** A file is missing, or is not what its manifest or seal says. The message starts with the file's name. */
public final class BrokenArchiveException extends RuntimeException {
    private final String file;
    private final String problem;

    public BrokenArchiveException(String file, String problem) {
        super(file + " " + problem);
        this.file = file;
        this.problem = problem;
    }

    /** Says which of several folders the file is in. */
    public BrokenArchiveException in(Path folder) {
        return new BrokenArchiveException(file, problem + " (in " + folder + ")");
    }

    public String file() {
        return file;
    }
}
