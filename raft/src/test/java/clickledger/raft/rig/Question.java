package clickledger.raft.rig;

import clickledger.raft.Inquiry;
import clickledger.raft.Raft;
import clickledger.raft.Testimony;

/** An inquiry on its way. As with a call between real nodes, only the run that asked hears the answer. */
public record Question(MemberHost asker, Raft run, Inquiry inquiry) {
    public void answer(Testimony testimony) {
        if (run.equals(asker.raft())) {
            asker.call(member -> member.hear(inquiry, testimony));
        }
    }
}
