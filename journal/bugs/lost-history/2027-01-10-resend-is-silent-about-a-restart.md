# A resend exited with 1 and gave no reason if its node restarted

**Found by** an independent check of the resend, made by a model. It takes lost history.

**How it showed.** The node that has the rows is killed amid `set-aside resend`, and is back within a minute. The command printed "stored 0 rows again" and the folder, with no reason, and exited with 1.

**The cause.** A resend and its numbers last for one run of the node. The command saw a node that was not resending, and took its resend for ended.

**Fix.** A resend that ends gives a reason for each folder that it leaves. So for a folder with none, the command now says that its node has restarted or set rows aside since, and asks for a repeat.
It doesn't repeat by itself, since rows may have appeared that the operator has not seen. No message between nodes changes.

**Tests.** `SetAsideCommandTest.aNodeThatRestartsAmidItIsNamed`, and on three nodes [restart_amid_resend.py](../../experiments/check-of-the-resend/restart_amid_resend.py).
