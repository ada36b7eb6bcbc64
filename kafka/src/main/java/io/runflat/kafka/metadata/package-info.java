/** What a client asks first: ApiVersions, Metadata and DescribeCluster. */
@NullMarked
package io.runflat.kafka.metadata;

import org.jspecify.annotations.NullMarked;
