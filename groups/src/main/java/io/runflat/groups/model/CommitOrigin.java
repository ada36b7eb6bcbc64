package io.runflat.groups.model;

import io.runflat.controller.client.RequestOrigin;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Where and when an offset commit was read.
 *
 * @param lastCommitTimeMs the cluster time of the connection's last commit. All its commits share this instance, so it also
 *     identifies the connection.
 */
public record CommitOrigin(RequestOrigin request, AtomicLong lastCommitTimeMs) {}
