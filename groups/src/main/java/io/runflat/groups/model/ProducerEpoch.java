package io.runflat.groups.model;

/** Identifies one instance of a transactional producer. Part of the stored format. */
public record ProducerEpoch(long producerId, short epoch) {
    public static final ProducerEpoch NONE = new ProducerEpoch(-1, (short) -1);
}
