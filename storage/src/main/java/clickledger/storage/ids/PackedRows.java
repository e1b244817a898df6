package clickledger.storage.ids;

/** The first {@code count} rows of a {@link RowWriter}, which fill the first {@code length} bytes. */
record PackedRows(byte[] bytes, int length, int[] groupOffsets, int count, SourceDictionary.Packed dictionary)
        implements Rows {

    @Override
    public RowCursor read(int row) {
        return new RowCursor(bytes, groupOffsets[row / RowWriter.GROUP_ROWS], length)
                .skip(row % RowWriter.GROUP_ROWS + 1);
    }

    @Override
    public byte[][] sources() {
        return dictionary.unpack();
    }
}
