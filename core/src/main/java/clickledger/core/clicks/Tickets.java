package clickledger.core.clicks;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.replica.Ticketed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Which {@link Ticketed} writes a log entry holds whole. By them the next leader knows the repeats of those writes. */
record Tickets(List<OfAttempts> attempts, List<OfVerdicts> verdicts) {
    static final Tickets NONE = new Tickets(List.of(), List.of());

    record OfAttempts(long ticket, int firstRow, int rows) {}

    /** @param group its place among the entry's {@link Writes#verdicts} */
    record OfVerdicts(long ticket, int group) {}

    /** @param joined the entry's requests, in order */
    static Tickets of(List<Pending> joined) {
        Tickets tickets = new Tickets(new ArrayList<>(), new ArrayList<>());
        int row = 0;
        int group = 0;
        for (Pending pending : joined) {
            switch (pending) {
                case Pending.Attempts some -> {
                    if (some.request().ticket() != Ticketed.NONE) {
                        tickets.attempts.add(new OfAttempts(some.request().ticket(), row, some.rows()));
                    }
                    row += some.rows();
                }
                case Pending.Verdicts some -> {
                    if (some.ticket() != Ticketed.NONE) {
                        tickets.verdicts.add(new OfVerdicts(some.ticket(), group));
                    }
                    group++;
                }
                case Pending.Advance _ -> {}
            }
        }
        return tickets;
    }

    static Tickets read(ByteReader in) {
        Tickets tickets = new Tickets(new ArrayList<>(), new ArrayList<>());
        for (long left = in.readUnsigned(); left > 0; left--) {
            tickets.attempts.add(new OfAttempts(in.readSigned(), (int) in.readUnsigned(), (int) in.readUnsigned()));
        }
        for (long left = in.readUnsigned(); left > 0; left--) {
            tickets.verdicts.add(new OfVerdicts(in.readSigned(), (int) in.readUnsigned()));
        }
        return tickets;
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter(64);
        out.writeUnsigned(attempts.size());
        for (OfAttempts write : attempts) {
            out.writeSigned(write.ticket());
            out.writeUnsigned(write.firstRow());
            out.writeUnsigned(write.rows());
        }
        out.writeUnsigned(verdicts.size());
        for (OfVerdicts write : verdicts) {
            out.writeSigned(write.ticket());
            out.writeUnsigned(write.group());
        }
        return out.toArray();
    }

    boolean isEmpty() {
        return attempts.isEmpty() && verdicts.isEmpty();
    }

    /** Gives each ticket with its write's answer, but for verdicts that the entry found stale and left out. */
    void answer(Writes writes, Writes.Outcome outcome, BiConsumer<Long, Stored> to) {
        for (OfAttempts write : attempts) {
            byte[] statuses =
                    Arrays.copyOfRange(outcome.attemptStatuses(), write.firstRow(), write.firstRow() + write.rows());
            to.accept(write.ticket(), new Stored(outcome.stampMs(), statuses));
        }
        for (OfVerdicts write : verdicts) {
            if (!writes.verdicts().get(write.group()).isStale(outcome.stampMs())) {
                to.accept(
                        write.ticket(),
                        new Stored(outcome.stampMs(), outcome.verdictStatuses().get(write.group())));
            }
        }
    }
}
