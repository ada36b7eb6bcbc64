package io.runflat.storage.remote;

import io.runflat.common.LogPosition;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.ManifestEntry;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.RemoteLog;
import io.runflat.storage.UploadedLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Implements {@link RemoteLog#findUploadedLog}. Owned by the shard's event loop. */
final class LastUploadSearch {
    private final ObjectReader reader;
    private final long offset;
    private final IntFunction<LogPosition> findEpochEnd;
    private final Consumer<@Nullable UploadedLog> onResult;
    private final Runnable onFailure;
    private final List<ObjectKey> keys = new ArrayList<>();
    private final DamageConfirmation damage = new DamageConfirmation();

    private @Nullable RemoteHead bestHead;

    LastUploadSearch(
            ObjectReader reader,
            long offset,
            IntFunction<LogPosition> findEpochEnd,
            Consumer<@Nullable UploadedLog> onResult,
            Runnable onFailure) {
        this.reader = reader;
        this.offset = offset;
        this.findEpochEnd = findEpochEnd;
        this.onResult = onResult;
        this.onFailure = onFailure;
    }

    void startSearch() {
        PrefixSweep.startSweep(
                reader.storage,
                reader.loop,
                StoreClient.formatDataPrefix(reader.partitionId),
                String.format(Locale.ROOT, "%019d", offset + 1),
                this::recordKey,
                hasSucceeded -> {
                    if (hasSucceeded) {
                        keys.sort(Comparator.comparingLong(key -> -computeMaxEndOffset(key)));
                        inspectObject(0);
                    } else {
                        onFailure.run();
                    }
                });
    }

    private RemoteLog.Verdict recordKey(String name) {
        ObjectKey key = ObjectKey.parseName(name);
        if (key != null && computeMaxEndOffset(key) > Math.max(offset, key.baseOffset())) {
            keys.add(key);
        }
        return RemoteLog.Verdict.KEEP;
    }

    /** Only the footer shows where the object's earlier epochs end. */
    private long computeMaxEndOffset(ObjectKey key) {
        return Math.min(key.endOffset(), findEpochEnd.apply(key.lastEpoch()).offset());
    }

    private void inspectObject(int index) {
        if (index == keys.size() || computeMaxEndOffset(keys.get(index)) <= getBestEndOffset()) {
            onResult.accept(bestHead == null ? null : new ListedLog(reader, bestHead, keys));
            return;
        }
        Consumer<ObjectStoreException> onObjectFailure = failure -> {
            if (!DamageConfirmation.isLoss(failure)) {
                onFailure.run();
            } else {
                inspectObject(damage.confirmLoss(index) ? index + 1 : index);
            }
        };
        reader.loadHeader(
                keys.get(index),
                header -> reader.loadFooter(
                        header,
                        footer -> {
                            recordFooter(header, footer);
                            inspectObject(index + 1);
                        },
                        onObjectFailure),
                onObjectFailure);
    }

    private void recordFooter(ManifestEntry header, Footer footer) {
        List<EpochMarker> markers = footer.summary().markers();
        for (int index = 0; index < markers.size(); index++) {
            EpochMarker marker = markers.get(index);
            LogPosition epochEnd = findEpochEnd.apply(marker.epoch());
            long endOffset = Math.min(
                    epochEnd.offset(),
                    index + 1 < markers.size()
                            ? markers.get(index + 1).offset()
                            : footer.key().endOffset());
            if (epochEnd.epoch() == marker.epoch()
                    && endOffset > Math.max(marker.offset(), footer.key().baseOffset())
                    && endOffset > getBestEndOffset()) {
                ManifestEntry entry = footer.createEntry(header.footerPosition(), header.footerChecksum(), endOffset);
                bestHead = new RemoteHead(
                        Footer.includeTimestamps(entry, footer.links()),
                        marker,
                        footer.summary().logStartOffset());
            }
        }
    }

    private long getBestEndOffset() {
        return bestHead == null ? offset : bestHead.getEndOffset();
    }
}
