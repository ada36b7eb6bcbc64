package io.runflat.server.metrics;

/** Adds current values to a scrape. Called on the collector thread; must not touch a file of a data directory. */
interface MetricSource {
    void collectMetrics(Scrape scrape);
}
