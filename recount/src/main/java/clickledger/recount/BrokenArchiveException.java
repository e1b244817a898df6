package clickledger.recount;

/** A file is missing, or is not what its manifest or seal says. The message starts with the file's name. */
public final class BrokenArchiveException extends RuntimeException {
    private final String file;

    public BrokenArchiveException(String file, String problem) {
        super(file + " " + problem);
        this.file = file;
    }

    public String file() {
        return file;
    }
}
