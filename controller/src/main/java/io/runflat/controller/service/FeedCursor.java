package io.runflat.controller.service;

import io.runflat.control.protocol.ClientMessage;
import io.runflat.control.protocol.ControllerMessage;
import io.runflat.control.protocol.ControllerMessage.LogItem;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One subscriber's position in the {@link MetadataFeed}. A large item is cut into fragments, so subscribers share its
 * bytes instead of each queueing a copy.
 */
final class FeedCursor {
    private static final int MAX_UNACKNOWLEDGED_FRAGMENTS = 4;

    private final MetadataFeed feed;
    private ClientMessage.Subscription subscription;
    private List<LogItem> items = List.of();
    private int sentByteCount;
    private int unacknowledgedCount;

    FeedCursor(MetadataFeed feed, ClientMessage.Subscription subscription) {
        this.feed = feed;
        this.subscription = subscription;
    }

    void acknowledgeFragment() {
        unacknowledgedCount--;
    }

    /** Returns the last version that was sent whole. */
    long getVersion() {
        return subscription.version();
    }

    /** Returns the item of which the subscriber has only some fragments. */
    @Nullable
    LogItem findItemInTransfer() {
        return items.isEmpty() ? null : items.getFirst();
    }

    /** Returns null while the subscriber is up to date or must first acknowledge a fragment. */
    @Nullable
    ControllerMessage readNextMessage() {
        if (unacknowledgedCount >= MAX_UNACKNOWLEDGED_FRAGMENTS) {
            return null;
        }
        if (items.isEmpty()) {
            items = feed.readItems(subscription);
            if (items.isEmpty()) {
                return null;
            }
        }
        LogItem first = items.getFirst();
        int startIndex = sentByteCount;
        if (first.bytes().length - startIndex > MetadataFeed.MAX_UPDATE_BYTES) {
            unacknowledgedCount++;
            sentByteCount += MetadataFeed.MAX_UPDATE_BYTES;
            return new ControllerMessage.ItemFragment(Arrays.copyOfRange(first.bytes(), startIndex, sentByteCount));
        }
        List<LogItem> update = startIndex == 0
                ? items
                : List.of(first.replaceBytes(Arrays.copyOfRange(first.bytes(), startIndex, first.bytes().length)));
        subscription = new ClientMessage.Subscription(
                subscription.formationId(), update.getLast().version());
        items = List.of();
        sentByteCount = 0;
        return new ControllerMessage.MetadataUpdate(update);
    }
}
