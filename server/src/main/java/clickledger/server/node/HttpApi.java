package clickledger.server.node;

import clickledger.server.admin.BackupRoutes;
import clickledger.server.admin.ClockRoutes;
import clickledger.server.admin.FoundingRoutes;
import clickledger.server.admin.NodeRoutes;
import clickledger.server.admin.TrustRoutes;
import clickledger.server.admin.auth.TokenCache;
import clickledger.server.admin.auth.TokenRoutes;
import clickledger.server.admin.health.ClusterRoutes;
import clickledger.server.admin.health.Health;
import clickledger.server.admin.health.RoutesRoute;
import clickledger.server.admin.health.SetAsideRoutes;
import clickledger.server.admin.health.UpgradeRoutes;
import clickledger.server.admin.metrics.HttpMetrics;
import clickledger.server.admin.metrics.MetricsRoute;
import clickledger.server.audit.AuditRoutes;
import clickledger.server.audit.FindingRoutes;
import clickledger.server.billing.AfterSealRoute;
import clickledger.server.billing.BillingRoutes;
import clickledger.server.billing.CreditRoutes;
import clickledger.server.billing.FeedRoute;
import clickledger.server.billing.InvoiceRoutes;
import clickledger.server.billing.PeriodRoutes;
import clickledger.server.billing.RunningTotalRoute;
import clickledger.server.billing.SealCache;
import clickledger.server.billing.SpendRoute;
import clickledger.server.budgets.CampaignRoutes;
import clickledger.server.budgets.CampaignSpendRoute;
import clickledger.server.counts.CountDownloads;
import clickledger.server.counts.CountRoutes;
import clickledger.server.counts.LedgerRoutes;
import clickledger.server.explain.ExplainRoutes;
import clickledger.server.explain.LookupRoutes;
import clickledger.server.explain.StoryRoutes;
import clickledger.server.fraud.RawClickRoutes;
import clickledger.server.fraud.RuleRoutes;
import clickledger.server.http.Authenticator;
import clickledger.server.http.HttpLimits;
import clickledger.server.http.HttpServer;
import clickledger.server.http.NodeServices;
import clickledger.server.http.OpenApi;
import clickledger.server.http.Route;
import clickledger.server.http.Tempo;
import clickledger.server.ingest.BackfillGateway;
import clickledger.server.ingest.BudgetGateway;
import clickledger.server.ingest.CreditGateway;
import clickledger.server.ingest.Gateway;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A node's HTTP API: the route table, and the server that serves it. */
public final class HttpApi implements AutoCloseable {
    private final TokenCache tokens;
    private final List<Route> routes;
    private final HttpServer server;

    /** Listens once this returns. */
    public HttpApi(
            InetSocketAddress address,
            @Nullable Supplier<SslContext> tls,
            HttpLimits limits,
            NodeServices node,
            TokenCache.Config tokenConfig,
            UnaryOperator<Authenticator> moreTokens,
            List<Route> moreRoutes)
            throws IOException {
        tokens = new TokenCache(node.shards(), node.nodes(), tokenConfig);
        routes = routeTable(node, tokens, moreRoutes);
        HttpMetrics metrics = new HttpMetrics(node.metrics());

        server = new HttpServer(
                address,
                tls,
                limits,
                new HttpServer.Service(routes, moreTokens.apply(tokens), metrics, () -> Tempo.of(node)));
        metrics.watch(server);
        tokens.poll();
    }

    /** Starts with limits that fit the heap. {@code moreRoutes} are those that need more than {@link NodeServices}. */
    public static HttpApi start(
            InetSocketAddress address,
            @Nullable Supplier<SslContext> tls,
            NodeServices node,
            TokenCache.Config tokenConfig,
            UnaryOperator<Authenticator> moreTokens,
            List<Route> moreRoutes)
            throws IOException {
        HttpLimits limits = HttpLimits.forHeap(Runtime.getRuntime().maxMemory());
        return new HttpApi(address, tls, limits, node, tokenConfig, moreTokens, moreRoutes);
    }

    /** From now on every request gets a 503 that says why, so that its sender tries another node. */
    public void refuseAll(String why) {
        server.refuseAll(why);
    }

    /** See {@link HttpServer#drain}. */
    public void drain() throws InterruptedException {
        server.drain();
    }

    public InetSocketAddress address() {
        return server.address();
    }

    /** Whether it has heard of the tokens, and so takes requests. */
    public boolean knowsTokens() {
        return tokens.isLoaded();
    }

    public List<Route> routes() {
        return routes;
    }

    @Override
    public void close() {
        server.close();
        tokens.close();
    }

    private static List<Route> routeTable(NodeServices node, TokenCache tokens, List<Route> moreRoutes) {
        SealCache seals = new SealCache(node);
        List<Route> routes = new ArrayList<>();
        routes.addAll(new Gateway(node.spec(), node.shards(), node.transport(), node.metrics()).routes());
        routes.add(new RoutesRoute(node).route());
        routes.addAll(new CountRoutes(node).routes());
        routes.addAll(new LedgerRoutes(node).routes());
        routes.addAll(new StoryRoutes(node).routes());
        routes.addAll(new LookupRoutes(node).routes());
        routes.addAll(new PeriodRoutes(node).routes());
        routes.addAll(new InvoiceRoutes(node, seals).routes());
        routes.addAll(new BillingRoutes(node, seals).routes());
        routes.addAll(new BackfillGateway(node).routes());
        routes.addAll(new CreditGateway(node).routes());
        routes.addAll(new CreditRoutes(node).routes());
        routes.addAll(new BudgetGateway(node).routes());
        routes.addAll(new CampaignRoutes(node).routes());
        routes.add(new CampaignSpendRoute(node).route());
        routes.addAll(new CountDownloads(node).routes());
        routes.addAll(new FeedRoute(node).routes());
        routes.addAll(new SpendRoute(node).routes());
        routes.add(new RunningTotalRoute(node).route());
        routes.add(new AfterSealRoute(node, seals).route());
        routes.addAll(new ExplainRoutes(node, seals).routes());
        routes.addAll(new RawClickRoutes(node).routes());
        routes.addAll(new RuleRoutes(node, seals).routes());
        routes.addAll(new FindingRoutes(node, seals).routes());
        routes.addAll(new AuditRoutes(node, seals).routes());
        routes.addAll(new ClusterRoutes(node, seals, tokens).routes());
        routes.addAll(new FoundingRoutes(node).routes());
        routes.addAll(new ClockRoutes(node).routes());
        routes.addAll(new SetAsideRoutes(node).routes());
        routes.addAll(new TrustRoutes(node).routes());
        routes.addAll(new TokenRoutes(node, tokens).routes());
        routes.addAll(new NodeRoutes(node, Runtime.getRuntime().maxMemory()).routes());
        routes.addAll(new UpgradeRoutes(node).routes());
        routes.add(Health.route(node, seals));
        routes.addAll(new BackupRoutes(node).routes());
        routes.addAll(moreRoutes);
        routes.add(new MetricsRoute(node, seals).route());
        return OpenApi.describing(routes);
    }
}
