# A sound void was refused for a score of 0.0 (open)

**Found by** the independent check of the README and users' files, made by a model. It came with [reading flags with decimals](2027-01-10-decimal-flags-pass.md).

**The promise.** `api.md`: "A verdict may carry notes of its own, such as `score`".

**How it showed.** A vendor gives a score for each kind of fault. The API and `void` refuse its void whenever one of them is exactly zero, and the click stays billed. Nothing here is silent.

| notes | 0.4.0, and the code before that fix | now |
|---|---|---|
| `"fraud": 0.97, "ivt": 0.0`, or `"bot": 0.98, "fraud": 0.0` | Taken | Refused. With `0.01` it is taken |
| `"retracted": "0001-01-01T00:00:00Z"`, which is Go's zero time | Taken | Refused. With null it is taken |

**Cause.** `StrayValue.ofNumber` takes `0.0` for a flag that clears the click, but `0.97` for a note, so nothing convicts. It takes any date under `retracted` for a retraction, also one that stands for none.

**A fix to try.** Let a score of over a half convict, under the names whose flags do. Take a date of 1970 or earlier for none.

**Also seen.** A true time under `retracted` passes if it has over 24 characters, as Python's with microseconds does. So does any under `retracted_at`. Both were so before.

**Test.** None yet. The script is `known-issues/operator/score_of_zero_refuses_a_void.py` in the system tests' resources. It passes with `--control`, and on 0.4.0.
