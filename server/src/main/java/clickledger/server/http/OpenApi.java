package clickledger.server.http;

import static clickledger.server.http.Schemas.object;
import static clickledger.server.http.Schemas.typed;

import clickledger.blocks.PackedBody;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Makes the OpenAPI 3.1 description of a route table. */
public final class OpenApi {
    private static final Pattern VARIABLE = Pattern.compile("\\{([^}]+)}");
    private static final Pattern NOT_A_WORD = Pattern.compile("[^a-z0-9]+");

    private final Schemas schemas = new Schemas();

    private OpenApi() {}

    /** The routes, and one more that serves their description and its own. */
    public static List<Route> describing(List<Route> routes) {
        CompletableFuture<Reply> description = new CompletableFuture<>();
        List<Route> all = new ArrayList<>(routes);
        all.add(Route.get("/openapi.json", "This description").open().to(Json.CONTENT_TYPE, _ -> description));
        description.complete(Reply.json(new OpenApi().document(all)));
        return List.copyOf(all);
    }

    private Map<String, Object> document(List<Route> routes) {
        Map<String, Map<String, Object>> paths = new LinkedHashMap<>();
        for (Route route : routes) {
            paths.computeIfAbsent(route.path(), _ -> object())
                    .put(route.method().name().toLowerCase(Locale.ROOT), operation(route));
        }
        Map<String, Object> bearer = object("token", object("type", "http", "scheme", "bearer"));
        Map<String, Object> document = object("openapi", "3.1.0");
        document.put("info", object("title", "clickledger", "version", "1"));
        document.put("paths", paths);
        document.put("components", object("securitySchemes", bearer, "schemas", schemas.definitions()));
        return document;
    }

    private Map<String, Object> operation(Route route) {
        String words = (route.method() + route.path().replace("/v1", "")).toLowerCase(Locale.ROOT);
        String id = String.join("_", NOT_A_WORD.splitAsStream(words).toList());
        Map<String, Object> operation = object("operationId", id, "summary", route.summary());
        operation.put(
                "security",
                route.roles().stream()
                        .map(role -> object("token", List.of(Values.nameOf(role))))
                        .toList());
        operation.put("parameters", parameters(route));
        if (route.takes() != null) {
            operation.put(
                    "requestBody",
                    object("required", !route.takes().optional(), "content", request(route, route.takes())));
        }
        operation.put("responses", responses(route));
        return operation;
    }

    private static List<Map<String, Object>> parameters(Route route) {
        List<Map<String, Object>> parameters = new ArrayList<>();
        VARIABLE.matcher(route.path())
                .results()
                .forEach(variable -> parameters.add(parameter(variable.group(1), "path", true)));
        for (Parameter query : route.parameters()) {
            parameters.add(parameter(query.name(), "query", query.required()));
            parameters.getLast().put("description", query.description());
        }
        return parameters;
    }

    private static Map<String, Object> parameter(String name, String place, boolean required) {
        return object(
                "name",
                name,
                "in",
                place,
                "required",
                required,
                "schema",
                typed(name.equals(Parameter.LIMIT.name()) ? "integer" : "string"));
    }

    private Map<String, Object> request(Route route, Route.Content takes) {
        Map<String, Object> item = schemaOf(takes, true);
        if (!route.takesBatches()) {
            return content(takes.mediaType(), item);
        }
        Map<String, Object> array = object("type", "array", "items", item);
        Map<String, Object> forms = content(takes.mediaType(), object("oneOf", List.of(item, array)));
        forms.putAll(content("application/x-ndjson", item));
        if (takes.mayBePacked()) {
            String how =
                    "Blocks of columns, as docs/packed.md lays them out. A result then has indexes in place of index.";
            forms.putAll(
                    content(PackedBody.MEDIA_TYPE, object("type", "string", "format", "binary", "description", how)));
        }
        return forms;
    }

    private Map<String, Object> responses(Route route) {
        Map<String, Object> answer = content(route.answers().mediaType(), schemaOf(route.answers(), false));
        Map<String, Object> problem = content(Problem.CONTENT_TYPE, schemas.of(Problem.ProblemDocument.class, false));
        Map<String, Object> responses = object("200", response("Success.", answer));
        if (route.takesBatches()) {
            Map<String, Object> either = new LinkedHashMap<>(answer);
            either.putAll(problem);
            responses.put("422", response("Some items were rejected, and none is to be sent again.", answer));
            responses.put("429", response("Overloaded: send the items marked retry, or all, again.", either));
            responses.put("503", response("Unavailable: send the items marked retry, or all, again.", either));
        }
        responses.put("default", response("A problem document (RFC 9457).", problem));
        return responses;
    }

    private Map<String, Object> schemaOf(Route.Content content, boolean inRequest) {
        return content.view() == null ? object() : schemas.of(content.view(), inRequest);
    }

    private static Map<String, Object> response(String description, Map<String, Object> content) {
        return object("description", description, "content", content);
    }

    private static Map<String, Object> content(String mediaType, Map<String, Object> schema) {
        return object(mediaType, object("schema", schema));
    }
}
