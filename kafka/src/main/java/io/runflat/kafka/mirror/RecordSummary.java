package io.runflat.kafka.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** A record with hashes in place of its key, value and headers, so that millions fit the heap. */
record RecordSummary(long offset, long timestamp, boolean hasKey, long keyHash, boolean isTombstone, long contentHash) {
    private static final ThreadLocal<MessageDigest> DIGEST = ThreadLocal.withInitial(RecordSummary::createDigest);

    static RecordSummary summarizeRecord(ConsumerRecord<byte[], byte[]> record) {
        MessageDigest digest = DIGEST.get();
        addField(digest, record.key());
        long keyHash = ByteBuffer.wrap(digest.digest()).getLong();
        addField(digest, record.value());
        for (Header header : record.headers()) {
            addField(digest, header.key().getBytes(UTF_8));
            addField(digest, header.value());
        }
        return new RecordSummary(
                record.offset(),
                record.timestamp(),
                record.key() != null,
                keyHash,
                record.value() == null,
                ByteBuffer.wrap(digest.digest()).getLong());
    }

    /** MirrorMaker gives the time of the copy to a record without a timestamp. */
    boolean isCopyOf(RecordSummary original) {
        return hasKeyOf(original)
                && contentHash == original.contentHash
                && (timestamp == original.timestamp || original.timestamp < 0);
    }

    boolean hasKeyOf(RecordSummary other) {
        return keyHash == other.keyHash;
    }

    private static void addField(MessageDigest digest, byte @Nullable [] bytes) {
        digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, bytes == null ? -1 : bytes.length));
        if (bytes != null) {
            digest.update(bytes);
        }
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("Every JDK has SHA-256", e);
        }
    }
}
