// Formats numbers. A value that was not measured is null.

const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
const TIME_UNITS = [[1, "ms"], [1000, "s"], [60_000, "min"], [3_600_000, "h"]];
export const NO_VALUE = "–";

/** Keeps up to three significant digits, and all digits of the integer part. */
function formatNumber(value) {
  return String(value >= 100 ? Math.round(value) : Number(value.toPrecision(value < 1 ? 2 : 3)));
}

export function formatCount(count) {
  return count.toLocaleString("en-US");
}

export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatBytes(byteCount) {
  const unitIndex = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), BYTE_UNITS.length - 1);
  return `${formatNumber(byteCount / 1024 ** unitIndex)} ${BYTE_UNITS[unitIndex]}`;
}

export function formatRate(bytesPerSecond) {
  return bytesPerSecond == null ? NO_VALUE : `${formatBytes(bytesPerSecond)}/s`;
}

export function formatDuration(durationMs) {
  if (durationMs == null) {
    return NO_VALUE;
  }
  const [unitMs, unit] = TIME_UNITS.findLast(([minMs]) => durationMs >= minMs) ?? TIME_UNITS[0];
  return `${formatNumber(durationMs / unitMs)} ${unit}`;
}

export function formatConstant(name) {
  return name.toLowerCase().replaceAll("_", " ");
}

export function formatIds(ids) {
  return ids.length === 0 ? "none" : ids.join(", ");
}
