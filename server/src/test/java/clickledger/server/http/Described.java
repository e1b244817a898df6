package clickledger.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A node's {@code /openapi.json}, with no unlisted property allowed, as a judge of what is sent and answered. */
public record Described(JsonNode document) {
    public static Described by(TestClient client) {
        JsonNode document = client.as(null).get("/openapi.json").json();
        document.at("/components/schemas").forEach(schema -> ((ObjectNode) schema).put("additionalProperties", false));
        return new Described(document);
    }

    public void checkAnswer(String method, String route, TestClient.Answer answer) {
        JsonNode responses = document.get("paths").get(route).get(method).get("responses");
        String status = Integer.toString(answer.status());
        check(responses.get(responses.has(status) ? status : "default"), answer.header("Content-Type"), answer.json());
    }

    public void checkRequest(String route, String body) {
        check(document.get("paths").get(route).at("/post/requestBody"), "application/json", TestClient.parse(body));
    }

    private void check(JsonNode message, String mediaType, JsonNode body) {
        ObjectNode schema =
                (ObjectNode) message.get("content").get(mediaType).get("schema").deepCopy();
        schema.set("components", document.get("components"));
        assertThat(SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                        .getSchema(schema)
                        .validate(body))
                .as(body.toString())
                .isEmpty();
    }
}
