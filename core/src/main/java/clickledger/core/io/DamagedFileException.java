package clickledger.core.io;

/** A stored file is missing or fails its checksum. Let it propagate: the node repairs the file from a replica. */
public final class DamagedFileException extends RuntimeException {
    private final String file;

    public DamagedFileException(String file, String problem) {
        super(file + " is damaged: " + problem);
        this.file = file;
    }

    public String file() {
        return file;
    }
}
