package clickledger.server.http;

import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the route for a path. A path without variables wins over one with them, and otherwise the first does. */
final class RouteTable {
    private final Map<String, Resource> plain = new HashMap<>();
    private final List<Resource> patterned = new ArrayList<>();

    /** The routes that share a path, and the values of the path's variables. */
    record Match(Map<HttpMethod, Route> routes, Map<String, String> variables) {}

    private record Resource(List<String> segments, Map<HttpMethod, Route> routes) {}

    RouteTable(List<Route> routes) {
        Map<String, Resource> byPath = new HashMap<>();
        for (Route route : routes) {
            Resource resource = byPath.computeIfAbsent(route.path(), this::addResource);
            if (resource.routes().put(route.method(), route) != null) {
                throw new IllegalArgumentException("two routes for " + route.method() + " " + route.path());
            }
        }
    }

    @Nullable
    Match match(String path) {
        Resource exact = plain.get(path);
        if (exact != null) {
            return new Match(exact.routes(), Map.of());
        }
        List<String> segments = split(path);
        for (Resource resource : patterned) {
            Map<String, String> variables = bind(resource.segments(), segments);
            if (variables != null) {
                return new Match(resource.routes(), variables);
            }
        }
        return null;
    }

    private Resource addResource(String path) {
        Resource resource = new Resource(split(path), new HashMap<>());
        if (path.contains("{")) {
            patterned.add(resource);
        } else {
            plain.put(path, resource);
        }
        return resource;
    }

    private static @Nullable Map<String, String> bind(List<String> pattern, List<String> segments) {
        if (pattern.size() != segments.size()) {
            return null;
        }
        Map<String, String> variables = new HashMap<>();
        for (int i = 0; i < pattern.size(); i++) {
            String expected = pattern.get(i);
            String actual = segments.get(i);
            if (expected.startsWith("{") && !actual.isEmpty()) {
                variables.put(expected.substring(1, expected.length() - 1), actual);
            } else if (!expected.equals(actual)) {
                return null;
            }
        }
        return variables;
    }

    private static List<String> split(String path) {
        return List.of(path.split("/", -1));
    }
}
