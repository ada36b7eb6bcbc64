package io.runflat.groups.model;

import io.runflat.controller.client.RequestOrigin;

/**
 * Where and when an offset commit was read.
 *
 * @param period shared by all commits of the connection, so it also identifies the connection
 */
public record CommitOrigin(RequestOrigin request, CommitPeriod period) {}
