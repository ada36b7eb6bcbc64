package io.runflat.workload.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.workload.history.History;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.junit.jupiter.api.Test;

class TopicAdminTest {
    private final List<String> requestedNames = new ArrayList<>();

    @Test
    void probeAcceptsTheTopicOfItsOwnEarlierAttempt() {
        TopicAdmin admin = createFailingAdmin(
                new TopicExistsException("exists"),
                new TimeoutException("no response"),
                new TopicExistsException("exists"),
                new PolicyViolationException("refused"));

        admin.createProbeTopic();
        admin.createProbeTopic();

        assertThatThrownBy(admin::createProbeTopic).hasCauseInstanceOf(PolicyViolationException.class);
        assertThat(requestedNames).containsExactly("load-probe-1", "load-probe-2", "load-probe-2", "load-probe-3");
    }

    /** Each CreateTopics request fails with the next of {@code errors}. */
    private TopicAdmin createFailingAdmin(Exception... errors) {
        Admin admin = (Admin) Proxy.newProxyInstance(
                Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, (_, _, arguments) -> {
                    String name = ((NewTopic) ((List<?>) arguments[0]).getFirst()).name();
                    var result = new KafkaFutureImpl<CreateTopicsResult.TopicMetadataAndConfig>();
                    result.completeExceptionally(errors[requestedNames.size()]);
                    requestedNames.add(name);
                    return new CreateTopicsResult(Map.of(name, result)) {};
                });
        return new TopicAdmin(
                new Clients("", new ClientOptions()),
                admin,
                new History.Settings(1, "load", 1, 1, 100, null, true, false, List.of()));
    }
}
