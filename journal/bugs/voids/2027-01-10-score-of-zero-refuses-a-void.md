# A sound void was refused for a score of 0.0

**Found by** the independent check of the README and users' files, made by a model. It came with [reading flags with decimals](../replicas/2027-01-10-decimal-flags-pass.md).

**The promise.** `api.md`: "A verdict may carry notes of its own, such as `score`".

**How it showed.** A vendor gives a score for each kind of fault. The API and `void` refuse its void whenever one of them is exactly zero, and the click stays billed. Nothing here is silent.

| notes | 0.4.0, and the code before that fix | now |
|---|---|---|
| `"fraud": 0.97, "ivt": 0.0`, or `"bot": 0.98, "fraud": 0.0` | Taken | Refused. With `0.01` it is taken |
| `"retracted": "0001-01-01T00:00:00Z"`, which is Go's zero time | Taken | Refused. With null it is taken |

**Cause.** `StrayValue.ofNumber` takes `0.0` for a flag that clears the click, but `0.97` for a note, so nothing convicts. It takes any date under `retracted` for a retraction, also one that stands for none.

**Fix.** A score of over 0.5, or from 51 to 100, convicts under the names whose flags do. A date before 2000, or in the year 9999, is no retraction.

**What lost,** by reasoning. If any score convicted, `"is_fraud": false, "bot": 0.02` would void a cleared click in silence. If `0.0` were a flag only under a name with `is`, a column `fraud` from pandas would.
So a void with a score of `0.0` and no high one is still refused, aloud.

**Also seen,** and left: [a time of retraction can pass](../replicas/2027-01-10-time-of-retraction-passes.md).

**Tests.** Three cases each of `StrayValueTest.aFlagThatAcquitsPassesBesideOneThatConvicts` and `aVendorsEvidencePasses`, seen failing without the fix. The check's script passed, also with `--control`, and is deleted.
