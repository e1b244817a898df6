package clickledger.server.ingest;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Items of one HTTP request that travel in one message. */
abstract class ItemGroup {
    private final IntArrayList indexes;

    ItemGroup(int expectedItems) {
        indexes = new IntArrayList(expectedItems);
    }

    /** Its size, until it is sent. */
    abstract int bytes();

    final int items() {
        return indexes.size();
    }

    final void addIndex(int index) {
        indexes.add(index);
    }

    /** The position in the request of this group's item. */
    final int indexOf(int item) {
        return indexes.getInt(item);
    }
}
