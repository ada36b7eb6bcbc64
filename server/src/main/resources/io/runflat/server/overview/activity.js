// The sections about load and background work.

import { createBar, createElement, createName, createNote, createSpan, createTable } from "./elements.js";
import { formatBytes, formatCount, formatDuration, formatIds, formatQuantity, formatRate } from "./format.js";
import { createLatencyAxis, createPlot, createRateAxis } from "./plot.js";

const MAX_ROW_COUNT = 8;

function createTotal(title, value, severity = "") {
  return createElement("div", { class: "total" }, createSpan("muted", title), createSpan(`value ${severity}`, value));
}

export function renderTotals({ brokers, partitions, total, produceP99Ms }) {
  const healthyCount = brokers.filter((broker) => broker.healthy).length;
  const unavailableCount = partitions.offline.count + partitions.belowMinIsr.count;
  const underReplicatedCount = partitions.underReplicated.count;
  return [
    createTotal("Healthy brokers", `${healthyCount} of ${brokers.length}`, healthyCount < brokers.length ? "warning" : ""),
    createTotal("Partitions", formatCount(partitions.count)),
    createTotal("Unavailable", formatCount(unavailableCount), unavailableCount > 0 ? "critical" : ""),
    createTotal("Under-replicated", formatCount(underReplicatedCount), underReplicatedCount > 0 ? "warning" : ""),
    createTotal("Produced", formatRate(total.producedBytesPerSecond)),
    createTotal("Fetched", formatRate(total.fetchedBytesPerSecond)),
    createTotal("Produce p99", formatDuration(produceP99Ms)),
  ];
}

export function renderThroughput({ history }) {
  const series = [
    { label: "Produced", getValue: (point) => point.rate.producedBytesPerSecond },
    { label: "Fetched", getValue: (point) => point.rate.fetchedBytesPerSecond },
  ];
  return createPlot(history, series, createRateAxis);
}

export function renderProduceLatency({ history }) {
  const series = [
    { label: "p50", getValue: (point) => point.produceP50Ms },
    { label: "p99", getValue: (point) => point.produceP99Ms },
  ];
  return createPlot(history, series, createLatencyAxis);
}

export function renderDiskLatency({ history }) {
  const series = [
    { label: "Median disk", getValue: (point) => point.medianDiskP99Ms },
    { label: "Slowest disk", getValue: (point) => point.slowestDiskMs },
  ];
  return createPlot(history, series, createLatencyAxis);
}

function sumRates(rate) {
  return rate.producedBytesPerSecond + rate.fetchedBytesPerSecond;
}

export function renderRanking(title, ranking) {
  if (!ranking) {
    return createNote("Hidden, because this page has no authentication. Run “runflat cluster top”, or see metrics.expose.client.names.");
  }
  const entries = ranking.busiest.map((rate) => [createName(rate.name), rate]);
  if (sumRates(ranking.other) > 0) {
    entries.push([createElement("i", { class: "muted" }, "All others"), ranking.other]);
  }
  if (entries.length === 0) {
    return createNote("No traffic.");
  }
  const maxRate = Math.max(...entries.map(([, rate]) => sumRates(rate)));
  return createTable(
    [[title, "fill"], ["Produced", "number"], ["Fetched", "number"]],
    entries.map(([name, rate]) => [
      [name, createBar(["series-0", rate.producedBytesPerSecond / maxRate], ["series-1", rate.fetchedBytesPerSecond / maxRate])],
      formatRate(rate.producedBytesPerSecond),
      formatRate(rate.fetchedBytesPerSecond),
    ]),
  );
}

export function renderLags({ lags, lagAgeMs }) {
  const rows = lags.largest.map((lag) => [
    createName(lag.group),
    createName(lag.topic),
    (lag.unknownPartitionCount > 0 ? "≥ " : "") + formatCount(lag.recordCount),
  ]);
  return [
    rows.length > 0 && createTable([["Group", "half"], ["Topic", "half"], ["Records", "number"]], rows),
    createNote(`${formatQuantity(lags.groupCount, "group")} with committed offsets, read ${Math.round(lagAgeMs / 1000)} s ago.`),
    lags.largest.some((lag) => lag.unknownPartitionCount > 0) && createNote("≥ excludes partitions whose leader did not respond."),
    !lags.complete && createSpan("warning", "Incomplete: a coordinator did not respond, or has too many offsets."),
  ];
}

/** Returns the brokers that responded and have a positive `getBytes(load)`, with the highest first. */
function rankBrokers(brokers, getBytes) {
  return brokers
    .filter(({ load }) => load && getBytes(load) > 0)
    .sort((first, second) => getBytes(second.load) - getBytes(first.load))
    .slice(0, MAX_ROW_COUNT);
}

function createSummary(...children) {
  return createElement("p", {}, children);
}

export function renderMoves({ moves, brokers }) {
  const moveRows = moves.reassigning.first.map(({ name, targetReplicas }) => [createName(name), formatIds(targetReplicas)]);
  const backfillRows = rankBrokers(brokers, (load) => load.backfill.replicaCount).map(({ id, load: { backfill } }) => [
    `Broker ${id}`,
    formatBytes(backfill.remainingBytes),
    formatRate(backfill.bytesPerSecond),
    formatDuration(backfill.remainingSeconds == null ? null : backfill.remainingSeconds * 1000),
  ]);
  const counts = [[moves.reassigning.count, "moving"], [moves.waitingCount, "waiting"], [moves.substitutedCount, "with substitutes"]];
  return [
    createSummary(counts.map(([count, label]) => createSpan("count", createElement("b", {}, formatCount(count)), ` ${label}`))),
    moves.obstacle != null && createSummary(createSpan("warning", moves.obstacle)),
    backfillRows.length > 0 &&
      createTable([["Copying to", "fill"], ["Left", "number"], ["Rate", "number"], ["Time left", "number"]], backfillRows),
    moveRows.length > 0 && createTable([["Partition", "fill"], ["To brokers", "number"]], moveRows),
  ];
}

export function renderUploads({ brokers }) {
  const uploads = brokers.map(({ load }) => load?.uploads).filter(Boolean);
  if (uploads.length === 0) {
    return createNote("No broker has an object store.");
  }
  const backlogBytes = uploads.reduce((sum, upload) => sum + upload.backlogBytes, 0);
  const rows = rankBrokers(brokers, (load) => load.uploads?.backlogBytes ?? 0).map(({ id, load }) => [
    `Broker ${id}`,
    load.uploads.storeAvailable ? "available" : createSpan("warning", "unavailable"),
    formatBytes(load.uploads.backlogBytes),
  ]);
  return [
    createSummary(createElement("b", {}, formatBytes(backlogBytes)), " of tiered topics not yet in the object store"),
    rows.length > 0 && createTable([["Leader", "fill"], ["Store"], ["Backlog", "number"]], rows),
  ];
}
