package clickledger.server.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.commons.text.similarity.LevenshteinDistance;
import tools.jackson.databind.JsonNode;

/**
 * Refuses a request that its route would only partly obey, by what the route declares. A filter that is passed over gives a
 * wider answer, or a wider change, unnoticed.
 */
final class RequestCheck {
    private RequestCheck() {}

    static void checkQuery(QueryStringDecoder uri, List<Parameter> declared) {
        if (uri.rawQuery().isEmpty()) {
            return;
        }
        List<String> names = declared.stream().map(Parameter::name).toList();
        parameters(uri).forEach((name, values) -> {
            if (!names.contains(name)) {
                throw unknown("this route has no query parameter", name, names);
            }
            if (values.size() > 1) {
                throw Problem.invalid(name + " is given more than once");
            }
            // A loop over pages may well start with an empty cursor. An empty filter is an unset variable.
            if (values.getFirst().isEmpty() && !name.equals(Parameter.CURSOR.name())) {
                throw Problem.invalid(name + " is empty; give it a value, or leave it out");
            }
            if (values.getFirst().indexOf('\uFFFD') >= 0 && !isUtf8(uri.rawQuery())) {
                throw Problem.invalid(name + " is not UTF-8; escape the bytes of its UTF-8, as in Z%C3%BCrich");
            }
        });
    }

    /** The items of a batch are checked one by one as they are read, so that a bad one spoils no other. */
    static void checkBody(Bytes body, Route route) {
        if (route.takesBatches() || body.length() == 0) {
            return;
        }
        JsonNode json = Json.read(body.copy(), JsonNode.class);
        Class<?> view = route.takes() == null ? null : route.takes().view();
        if (!json.isObject() && !json.isNull()) {
            throw Problem.invalid(view == null ? "this route takes no body" : "the body must be one JSON object");
        }
        checkFields("this route's body", json, view == null ? Map.of() : Schemas.fieldsOf(view));
    }

    private static void checkFields(String owner, JsonNode object, Map<String, Type> declared) {
        for (Map.Entry<String, JsonNode> field : object.properties()) {
            Type type = declared.get(field.getKey());
            if (type == null) {
                throw unknown(owner + " has no field", field.getKey(), List.copyOf(declared.keySet()));
            }
            checkWithin(field.getKey(), field.getValue(), type);
        }
    }

    /** A value of the wrong type is left to the handler, which names it. */
    private static void checkWithin(String field, JsonNode value, Type type) {
        if (type instanceof Class<?> view && view.isRecord()) {
            checkFields(field, value, Schemas.fieldsOf(view));
        } else if (type instanceof ParameterizedType listOrMap) {
            Type element = List.of(listOrMap.getActualTypeArguments()).getLast();
            value.forEach(each -> checkWithin(field, each, element));
        }
    }

    /** The replacement character stands for bad bytes, unless it was itself escaped. */
    private static boolean isUtf8(String rawQuery) {
        return QueryStringDecoder.decodeComponent(rawQuery.replaceAll("(?i)%EF%BF%BD", "_"))
                        .indexOf('\uFFFD')
                < 0;
    }

    private static Map<String, List<String>> parameters(QueryStringDecoder uri) {
        try {
            return uri.parameters();
        } catch (IllegalArgumentException e) {
            throw Problem.invalid("the query has a bad percent escape");
        }
    }

    private static Problem unknown(String lacks, String name, List<String> names) {
        String refusal = lacks + " " + Values.quote(name) + "; ";
        if (names.isEmpty()) {
            return Problem.invalid(refusal + "it takes none");
        }
        String typed = name.toLowerCase(Locale.ROOT);
        String nearest = Collections.min(
                names,
                Comparator.comparing((String known) -> !typed.contains(known) && !known.contains(typed))
                        .thenComparing(known ->
                                LevenshteinDistance.getDefaultInstance().apply(typed, known)));
        return Problem.invalid(refusal + "the nearest is " + nearest + " (it takes " + String.join(", ", names) + ")");
    }
}
