package clickledger.storage.verdicts;

import clickledger.blocks.ByteWriter;

final class Items {
    private Items() {}

    static Item of(long hash, byte[] packedId, long waitingSinceMs, byte[] value) {
        ByteWriter out = new ByteWriter(0);
        Item.write(packedId, waitingSinceMs, value, out);
        return new Item(hash, waitingSinceMs, out.array(), 0, out.size() - value.length, out.size());
    }
}
