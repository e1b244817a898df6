# With Kafka's own `Flatten`, the sink billed a null cost at its schema's default (open)

**Found by** the independent check of users' tools, made by a model, with Kafka 4.4. It is what [the fix of K106](2027-01-09-k106-sink-misreads-bytes-and-defaults.md) left.

**The promise.** `kafka.md`: a record is rejected if a field could mean two things. It warns that the sink takes the settings for keeping nulls "at their word", but it recommends `Flatten` and names no transform that disobeys them.

**How it showed.** A connector had `JsonConverter`, `Flatten`, and `replace.null.with.default=false` for both, as the manual and the sink's dead letters say.
A click with a null cost was billed 990,000 micros, its schema's default, with no dead letter. That showed in two runs of two, and in one a null `event_time` took its default too.
With `ReplaceField` or `TimestampConverter` in its place, the record was rejected.

**Cause.** `Flatten` puts the default in whatever that setting says, and Connect doesn't refuse a setting that a transform lacks. `SinkSettings.keepsNulls` believes the setting for every transform, and so turns the guard off.

**A fix to try.** Believe the setting only of a transform whose own `config()` defines it, or of those that are known to obey it.

**Test.** None yet. The script is `known-issues/operator/flatten_bills_a_default.py` in the system tests' resources.
