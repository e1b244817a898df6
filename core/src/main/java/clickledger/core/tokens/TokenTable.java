package clickledger.core.tokens;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.io.Wire;
import clickledger.core.replica.Concern;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.tokens.TokenRequests.AcceptRestored;
import clickledger.core.tokens.TokenRequests.Changes;
import clickledger.core.tokens.TokenRequests.Create;
import clickledger.core.tokens.TokenRequests.ListTokens;
import clickledger.core.tokens.TokenRequests.ReadChanges;
import clickledger.core.tokens.TokenRequests.Revoke;
import clickledger.core.tokens.TokenRequests.RevokeAgain;
import clickledger.core.tokens.TokenRequests.Tokens;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The control shard's tokens. Its state is the list of their changes, and its version that list's length. */
public final class TokenTable implements Concern {
    /** What fits any heap. Revoked tokens count too, and the whole table is in each node's memory. */
    private static final int LEAST_LIMIT = 100_000;

    /** A token takes about an eighth of this. */
    private static final int HEAP_BYTES_PER_TOKEN = 4 << 10;

    private static final int CHANGES_PER_PAGE = 5_000;

    private final ControlContext control;
    private final LongSupplier nowMs;
    private final long limit;

    /** By this node's configuration. Nodes may differ, so only a leader reads it, and puts it into its entry. */
    private final @Nullable String ownAdminSha256;

    private final List<Token> changes = new ArrayList<>();
    private final NavigableMap<String, Token> byName = new TreeMap<>();
    private final Set<String> lastingOperators = new HashSet<>();

    /** The names of the tokens that a restore has brought, until an operator accepts or revokes them. */
    private final Set<String> suspended = new HashSet<>();

    /** How many changes that restore brought, or 0 once they are accepted. */
    private int suspendedThrough;

    /** They hold the first of the changes. */
    private List<FileRef> volumes = List.of();

    /** Whether an entry has shown that every node can read volumes, and there was enough for one. */
    private boolean mayFile;

    /** Completes when the leader's latest revocation has been applied, or has failed. */
    private CompletableFuture<?> lastRevocation = CompletableFuture.completedFuture(Done.DONE);

    sealed interface Entry {}

    /** @param limit of tokens, by the leader's heap; 0 in format version 1, whose limit is fixed and knows no exception */
    @Format("tokens.log.created")
    record Created(Token token, @Since(2) long limit) implements Entry {}

    /** @param adminSha256 null in entries from before the last operator token was protected */
    @Format("tokens.log.revoked")
    record Revoked(
            String name, Token.Act act, @Since(1) @Nullable String adminSha256) implements Entry {}

    @Format(value = "tokens.log.accepted", since = 3)
    record Accepted(Token.Act act) implements Entry {}

    /** @param changes those that follow the volumes, which are null if there are none */
    @Format("tokens.checkpoint")
    record State(
            @Since(2) @Nullable List<FileRef> volumes,
            List<Token> changes,
            @Since(3) int suspendedThrough) {}

    public TokenTable(
            ControlContext control,
            byte @Nullable [] saved,
            LongSupplier nowMs,
            long heapBytes,
            @Nullable String ownAdminSha256) {
        this.ownAdminSha256 = ownAdminSha256;
        this.control = control;
        this.nowMs = nowMs;
        limit = Math.max(LEAST_LIMIT, heapBytes / HEAP_BYTES_PER_TOKEN);
        if (saved != null) {
            State state = Wire.decode(saved, State.class);
            volumes = Objects.requireNonNullElse(state.volumes(), List.of());
            mayFile = !volumes.isEmpty();
            suspendedThrough = state.suspendedThrough();
            changesIn(state, _ -> control.replica().files()).forEach(this::put);
        }
    }

    /** The state after a restore. Any of its tokens may have been revoked since the backup, so all are suspended. */
    public static byte[] restored(byte[] saved) {
        State state = Wire.decode(saved, State.class);
        int filed = state.volumes() == null ? 0 : state.volumes().size() * TokenVolumes.CHANGES;
        return Wire.encode(new State(
                state.volumes(), state.changes(), filed + state.changes().size()));
    }

    /** The changes of a saved state, in order. {@code holding} gives a store that has one of its files. */
    public static Stream<Token> changesIn(byte[] saved, Function<FileRef, FileStore> holding) {
        return changesIn(Wire.decode(saved, State.class), holding);
    }

    private static Stream<Token> changesIn(State state, Function<FileRef, FileStore> holding) {
        Stream<Token> filed = Stream.ofNullable(state.volumes())
                .flatMap(List::stream)
                .flatMap(volume -> TokenVolumes.read(holding.apply(volume), volume).stream());
        return Stream.concat(filed, state.changes().stream());
    }

    @Override
    public Object apply(Object entry) {
        return switch ((Entry) entry) {
            case Created created -> create(created);
            case Revoked revoked -> revoke(revoked);
            case Accepted _ -> accept();
        };
    }

    @Override
    public byte[] state() {
        return encode(volumes, unfiled());
    }

    /** The result follows from the entries alone, however often this was called before. */
    @Override
    public CompletableFuture<Saved> save() {
        List<Token> unfiled = unfiled();
        List<FileRef> before = volumes;
        if (!mayFile || unfiled.size() < TokenVolumes.CHANGES) {
            return CompletableFuture.completedFuture(new Saved(state(), before));
        }
        return control.replica().loop().background(() -> file(before, unfiled)).thenApply(saved -> {
            volumes = saved.files();
            return saved;
        });
    }

    private Saved file(List<FileRef> before, List<Token> unfiled) {
        List<FileRef> all = new ArrayList<>(before);
        int from = 0;
        for (; from + TokenVolumes.CHANGES <= unfiled.size(); from += TokenVolumes.CHANGES) {
            all.add(TokenVolumes.write(
                    control.replica().files(), all.size(), unfiled.subList(from, from + TokenVolumes.CHANGES)));
        }
        return new Saved(encode(all, unfiled.subList(from, unfiled.size())), List.copyOf(all));
    }

    private List<Token> unfiled() {
        return List.copyOf(changes.subList(volumes.size() * TokenVolumes.CHANGES, changes.size()));
    }

    private byte[] encode(List<FileRef> filed, List<Token> unfiled) {
        return Wire.encode(new State(filed.isEmpty() ? null : filed, unfiled, suspendedThrough));
    }

    @Override
    public @Nullable CompletableFuture<?> handle(Request<?> request) {
        return switch (request) {
            case Create create -> log(create.by(), act -> creation(create, act));
            case Revoke revoke -> inTurn(() -> log(revoke.by(), act -> revocation(revoke, act)));
            case RevokeAgain again ->
                inTurn(() -> control.read(() -> entryFor(again))
                        .thenCompose(entry -> entry.isPresent()
                                ? control.propose(entry.get()).thenApply(_ -> Done.DONE)
                                : CompletableFuture.completedFuture(Done.DONE)));
            case AcceptRestored accept ->
                control.read(() -> suspendedThrough > 0)
                        .thenCompose(waits ->
                                waits ? log(accept.by(), Accepted::new) : CompletableFuture.completedFuture(Done.DONE));
            case ListTokens list -> control.read(() -> list(list));
            case ReadChanges read ->
                read.linearizable()
                        ? control.read(() -> changesAfter(read.afterVersion()))
                        : CompletableFuture.completedFuture(changesAfter(read.afterVersion()));
            default -> null;
        };
    }

    /** Only a revocation can make another fail. So one that is checked after all earlier ones is never refused when applied. */
    private <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> revocation) {
        CompletableFuture<T> outcome = lastRevocation.thenCompose(_ -> revocation.get());
        lastRevocation = outcome.handle((_, _) -> Done.DONE);
        return outcome;
    }

    private CompletableFuture<Object> log(String by, Function<Token.Act, Entry> entry) {
        return control.read(() -> entry.apply(new Token.Act(nowMs.getAsLong(), by)))
                .thenCompose(control::propose)
                .thenApply(result -> {
                    if (result instanceof Refusal refusal) {
                        throw refusal;
                    }
                    return result;
                });
    }

    private Entry creation(Create request, Token.Act act) {
        requireUnrevoked(request.by());
        return new Created(
                new Token(
                        request.name(),
                        request.role(),
                        request.advertiserId(),
                        request.sha256(),
                        act,
                        null,
                        request.expiresAtMs()),
                limit);
    }

    /** The node that asks may have missed the revocation. One of {@code admin} may be that of a restored cluster's old token. */
    private void requireUnrevoked(String by) {
        Token author = byName.get(by);
        if (author != null && author.revoked() != null && !by.equals(Token.ADMIN)) {
            throw new Refusal(Refusal.Code.CONFLICT, "the token " + by + " has been revoked");
        }
    }

    /** One that is refused must not be logged, since a node repeats the revocations in entries that it drops. */
    private Entry revocation(Revoke request, Token.Act act) {
        if (isLastOperator(request.name(), request.adminSha256())) {
            throw lastOperator(request.name());
        }
        // A token may revoke itself, and the request may then be repeated.
        if (!request.name().equals(request.by())) {
            requireUnrevoked(request.by());
        }
        if (!request.name().equals(Token.ADMIN) && !byName.containsKey(request.name())) {
            throw noSuchToken();
        }
        return new Revoked(request.name(), act, request.adminSha256());
    }

    private Optional<Entry> entryFor(RevokeAgain again) {
        Token known = byName.get(again.name());
        // The table has the admin token only once that is revoked, and it may have been reset since.
        Token admin = byName.get(Token.ADMIN);
        String adminSha256 = Stream.of(again.adminSha256(), ownAdminSha256)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(admin == null ? "" : admin.sha256());
        boolean stands = again.adminSha256() != null
                ? admin == null
                        || admin.revoked() == null
                        || admin.revoked().atMs() < again.act().atMs()
                : known != null
                        && known.revoked() == null
                        && known.created().atMs() <= again.act().atMs();
        if (stands && isLastOperator(again.name(), adminSha256)) {
            throw lastOperator(again.name());
        }
        return stands ? Optional.of(new Revoked(again.name(), again.act(), adminSha256)) : Optional.empty();
    }

    private boolean isLastOperator(String name, String adminSha256) {
        return Stream.concat(
                        lastingOperators.stream().filter(operator -> !suspended.contains(operator)),
                        Stream.of(admin(adminSha256))
                                .filter(admin -> admin.revoked() == null)
                                .map(Token::name))
                .allMatch(name::equals);
    }

    private static Refusal noSuchToken() {
        return new Refusal(Refusal.Code.NOT_FOUND, "no token has that name");
    }

    private static Refusal lastOperator(String name) {
        return new Refusal(
                Refusal.Code.CONFLICT,
                name + " is the last operator token that never expires; create another one first");
    }

    private Token admin(String sha256) {
        Token revoked = byName.get(Token.ADMIN);
        Token.Act created = new Token.Act(control.replica().spec().createdAtMs(), Token.ADMIN);
        return revoked != null && revoked.sha256().equals(sha256)
                ? revoked
                : new Token(Token.ADMIN, Role.OPERATOR, null, sha256, created, null);
    }

    private Object create(Created entry) {
        Token token = entry.token();
        mayFile |= entry.limit() > 0 && changes.size() >= TokenVolumes.CHANGES;
        Token known = byName.get(token.name());
        if (known != null) {
            return known.sha256().equals(token.sha256())
                    ? known
                    : new Refusal(Refusal.Code.CONFLICT, "there is or was a token named " + token.name());
        }
        long most = Math.max(LEAST_LIMIT, entry.limit());
        // The last operator token can't be revoked until there is another.
        boolean isNeededToRevoke = entry.limit() > 0 && token.isLastingOperator() && lastingOperators.size() < 2;
        return byName.size() < most || isNeededToRevoke
                ? put(token)
                : new Refusal(
                        Refusal.Code.CONFLICT,
                        "this cluster holds at most " + most + " tokens, revoked ones included; for more, "
                                + "raise memory.heap on every node to 4 KiB a token");
    }

    private Object revoke(Revoked entry) {
        String name = entry.name();
        String adminSha256 = entry.adminSha256();
        if (adminSha256 != null && isLastOperator(name, adminSha256)) {
            return lastOperator(name);
        }
        Token known = adminSha256 != null && name.equals(Token.ADMIN) ? admin(adminSha256) : byName.get(name);
        if (known == null) {
            return noSuchToken();
        }
        return known.revoked() == null ? put(known.revokedBy(entry.act())) : known;
    }

    private Done accept() {
        suspendedThrough = 0;
        suspended.clear();
        return Done.DONE;
    }

    private Token put(Token token) {
        changes.add(token);
        if (token.revoked() == null && changes.size() <= suspendedThrough) {
            suspended.add(token.name());
        } else {
            suspended.remove(token.name());
        }
        byName.put(token.name(), token);
        if (token.isLastingOperator()) {
            lastingOperators.add(token.name());
        } else {
            lastingOperators.remove(token.name());
        }
        return token;
    }

    private Tokens list(ListTokens request) {
        List<Token> page = byName.tailMap(request.afterName(), false).values().stream()
                .limit(request.limit())
                .toList();
        List<String> waiting =
                page.stream().map(Token::name).filter(suspended::contains).toList();
        return new Tokens(
                page,
                !page.isEmpty() && byName.higherKey(page.getLast().name()) != null,
                waiting.isEmpty() ? null : waiting);
    }

    /** A replica that is behind the asker has nothing for it. */
    private Changes changesAfter(long version) {
        int from = Math.clamp(version, 0, changes.size());
        int to = Math.min(changes.size(), from + CHANGES_PER_PAGE);
        return new Changes(
                List.copyOf(changes.subList(from, to)), Math.max(version, to), to < changes.size(), suspendedThrough);
    }
}
