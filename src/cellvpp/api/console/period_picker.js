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

/** `getPeriod` returns the query parameters `since` and `until`, as far as they are set. */
export function createPeriodPicker(initialPeriod, handleChange) {
  const period = createSelect("Period", PERIOD_LABELS, () => {
    customPeriod.hidden = period.value !== "custom";
    handleChange();
  });
  period.value = initialPeriod;
  const [since, until] = ["From", "Until"].map((ariaLabel) =>
    createElement("input", { type: "datetime-local", ariaLabel, onchange: handleChange }),
  );
  const customPeriod = createElement("span", { hidden: true }, since, " until ", until);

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
