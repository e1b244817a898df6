package clickledger.server.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Refuses a query that a route would only partly obey. A filter that is passed over gives a wider answer, unnoticed. */
final class QueryCheck {
    private QueryCheck() {}

    static void check(QueryStringDecoder uri, List<Parameter> declared) {
        if (uri.rawQuery().isEmpty()) {
            return;
        }
        List<String> names = declared.stream().map(Parameter::name).toList();
        parameters(uri).forEach((name, values) -> {
            if (!names.contains(name)) {
                throw unknown(name, names);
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

    private static Problem unknown(String name, List<String> names) {
        String refusal = "this route has no query parameter " + Values.quote(name) + "; ";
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
