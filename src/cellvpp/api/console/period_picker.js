// Chooses a recent period, or one between two times.

import { createElement, createSelect } from "./elements.js";

const HOUR_MS = 3_600_000;
const PERIOD_HOURS = { hour: 1, day: 24, week: 7 * 24, month: 30 * 24 };
const PERIOD_LABELS = {
  hour: "Last hour",
  day: "Last 24 hours",
  week: "Last 7 days",
  month: "Last 30 days",
  custom: "From and until",
};

/** Return `time` as the value of a `datetime-local` input. */
function formatLocalTime(time) {
  const date = new Date(time);
  return new Date(date - 60_000 * date.getTimezoneOffset()).toJSON()?.slice(0, 16) ?? "";
}

/**
 * `getPeriod` returns the query parameters `since` and `until`, as far as they are set.
 * If `parameters` has both, they replace `initialPeriod`.
 */
export function createPeriodPicker(initialPeriod, handleChange, parameters) {
  const period = createSelect("Period", PERIOD_LABELS, () => {
    customPeriod.hidden = period.value !== "custom";
    handleChange();
  });
  period.value = initialPeriod;
  const [since, until] = ["From", "Until"].map((ariaLabel) =>
    createElement("input", { type: "datetime-local", ariaLabel, onchange: handleChange }),
  );
  const customPeriod = createElement("span", { hidden: true }, since, " until ", until);
  if (parameters.has("since") && parameters.has("until")) {
    [period.value, customPeriod.hidden] = ["custom", false];
    since.value = formatLocalTime(parameters.get("since"));
    until.value = formatLocalTime(parameters.get("until"));
  }

  function getPeriod() {
    if (period.value !== "custom") {
      return { since: new Date(Date.now() - PERIOD_HOURS[period.value] * HOUR_MS).toISOString() };
    }
    const times = Object.entries({ since, until })
      .filter(([, input]) => input.value)
      .map(([name, input]) => [name, new Date(input.value).toISOString()]);
    return Object.fromEntries(times);
  }
  return { elements: [period, customPeriod], getPeriod };
}
