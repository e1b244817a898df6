package clickledger.cli.files;

import java.util.List;

/** The columns of {@link VerdictFiles}. They are the same whether a file is sent, previewed or retracted. */
interface VerdictKind<T> extends Upload.Kind<T> {
    @Override
    default List<String> requiredColumns() {
        return VerdictFiles.REQUIRED_COLUMNS;
    }

    @Override
    default List<String> optionalColumns() {
        return VerdictFiles.OPTIONAL_COLUMNS;
    }
}
