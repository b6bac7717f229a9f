export const formatCount = (count) => count.toLocaleString("en");
export const formatPercent = (fraction) => `${Math.floor(100 * fraction + 1e-9)}%`;
export const capitalize = (text) => text[0].toUpperCase() + text.slice(1);

/** In the browser's time zone, which it names. */
export function formatTime(timeS, hasDate = true) {
  const date = new Date(timeS * 1000);
  const text = date.toLocaleTimeString("en-GB", { hour: "2-digit", minute: "2-digit", second: "2-digit", timeZoneName: "short" });
  return hasDate ? `${date.toLocaleDateString("sv")} ${text}` : text;
}

export function formatDuration(durationS) {
  const seconds = Math.max(0, Math.round(durationS));
  const minutes = Math.round(seconds / 60);
  if (seconds < 90) return `${seconds} s`;
  if (minutes < 90) return `${minutes} min`;
  return minutes < 2880 ? `${Math.floor(minutes / 60)} h ${minutes % 60} min` : `${formatCount(Math.round(minutes / 1440))} days`;
}

export function formatQuantity(value, unit) {
  const exponent = Math.min(5, Math.floor(Math.log10(Math.max(1, value)) / 3));
  return `${Number((value / 1000 ** exponent).toPrecision(3))} ${["", "k", "M", "G", "T", "P"][exponent]}${unit}`;
}
