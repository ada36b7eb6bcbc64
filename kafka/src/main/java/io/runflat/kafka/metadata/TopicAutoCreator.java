package io.runflat.kafka.metadata;

import io.runflat.common.EventLoop;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.protocol.ControllerErrors;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.TopicDefaults;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/** Creates the topics that Metadata requests name, with one controller request per topic at a time. Thread-safe. */
final class TopicAutoCreator {
    /** Usually long enough to answer with the new topic, and short enough for the responses queued behind it. */
    static final long MAX_WAIT_MS = 250;

    private static final long CREATION_TIMEOUT_MS = 10_000;
    private static final int MAX_PENDING_TOPIC_COUNT = 1000;

    private final TopicDefaults defaults;
    private final ControllerChannel controller;
    private final Set<String> pendingNames = ConcurrentHashMap.newKeySet();

    TopicAutoCreator(TopicDefaults defaults, ControllerChannel controller) {
        this.defaults = defaults;
        this.controller = controller;
    }

    /** Passes to {@code callback}, within {@link #MAX_WAIT_MS}, the error of each topic that was rejected. */
    void createTopics(List<String> names, RequestContext context, Consumer<Map<String, Errors>> callback) {
        EventLoop loop = context.getLoop();
        List<CreateTopicsRequest.Topic> topics = new ArrayList<>();
        for (String name : names) {
            if (pendingNames.size() < MAX_PENDING_TOPIC_COUNT && pendingNames.add(name)) {
                int useDefault = CreateTopicsRequest.USE_DEFAULT;
                topics.add(new CreateTopicsRequest.Topic(name, useDefault, useDefault, List.of(), Map.of()));
            }
        }
        if (topics.isEmpty()) {
            callback.accept(Map.of());
            return;
        }
        AtomicBoolean responded = new AtomicBoolean();
        Consumer<Map<String, Errors>> respondOnce = rejections -> {
            if (!responded.getAndSet(true)) {
                callback.accept(rejections);
            }
        };
        loop.scheduleMs(MAX_WAIT_MS, () -> respondOnce.accept(Map.of()));
        CreateTopicsRequest request = new CreateTopicsRequest(topics, defaults, false);
        controller.forward(request, context.getOrigin(), CREATION_TIMEOUT_MS, loop, response -> {
            Map<String, Errors> rejections = new HashMap<>();
            for (int i = 0; i < topics.size(); i++) {
                pendingNames.remove(topics.get(i).name());
                Errors error = ControllerErrors.convertError(
                        response.results().get(i).outcome().error());
                switch (error) {
                    case INVALID_REPLICATION_FACTOR, INVALID_TOPIC_EXCEPTION, INVALID_PARTITIONS, POLICY_VIOLATION ->
                        rejections.put(topics.get(i).name(), error);
                    default -> {}
                }
            }
            respondOnce.accept(rejections);
        });
    }
}
