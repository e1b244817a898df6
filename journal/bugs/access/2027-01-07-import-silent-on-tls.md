# `import` was silent for ten minutes when TLS failed (a lead)

**Found by** the independent check of the clients, made by a model, as a lead. The new test showed it: no word for the two minutes that it waits.

**Cause.** A write is repeated after any failure until `writeTimeout`, and `import` printed only outcomes. `void` didn't have this, as it first asks who it is.

**Fix.** `import` asks too. If TLS fails it ends with the cause. If no node answers for another reason it says why and tries on, since a cluster may come back.

The Java client still repeats a write after a TLS failure: one node's certificate may be wrong while it is being renewed.

**Test.** `CredentialsTest.importEndsAtOnceIfTlsFails`.
