import type { Attendance } from "@harbor/client/api";
import { useMemo } from "preact/hooks";
import { useNetwork } from "../data/network.js";
import type { ValidatorRecord } from "../data/queries.js";
import type { AttendanceOf } from "../data/validators.js";
import { LedgerLink } from "../parts/links.js";
import { link } from "../route.js";

const grades = {
  full: "95% or more",
  most: "two thirds or more",
  some: "less",
  none: "none, or down",
  out: "not in the set",
};
const mostLabels = 12;

/** Returns the class that colours a validator's attendance on one ledger. */
export function gradeOf(attendance: Attendance | undefined): keyof typeof grades {
  if (!attendance || attendance.marks.endsWith(" ")) return "out";
  const share = attendance.attended / attendance.due;
  if (share >= 0.95) return "full";
  if (share >= 2 / 3) return "most";
  return share > 0 ? "some" : "none";
}

/** A row for each ledger and a column for each validator, so that a failing validator or ledger shows as a stripe. */
export function HeatMap({ validators, attendanceOf }: { validators: ValidatorRecord[]; attendanceOf: AttendanceOf }) {
  const { live, outages } = useNetwork();
  // One that has lost its seat still signs for a consumer that has not heard of it.
  const shown = validators
    .filter(({ name, in_set }) => in_set || live.some((ledger) => attendanceOf(ledger).value?.has(name)))
    .map(({ name }) => name);
  return (
    <>
      <div class="lanes heat">
        {live.map((ledger) => {
          const { value, problem } = attendanceOf(ledger);
          return (
            <div key={ledger.key}>
              <LedgerLink ledger={ledger} />
              {value ? (
                <Cells
                  ledger={ledger.name}
                  names={shown}
                  attendances={value}
                  down={shown.filter((name) => outages.down.get(name)?.includes(ledger))}
                />
              ) : (
                <span class="muted">{problem ?? "Loading…"}</span>
              )}
            </div>
          );
        })}
        <div>
          <span />
          {shown.length <= mostLabels ? (
            <span class="cells names muted">
              {shown.map((name) => (
                <span key={name}>{name}</span>
              ))}
            </span>
          ) : (
            <span class="ends muted">
              <span>most stake</span>
              <span>least stake</span>
            </span>
          )}
        </div>
      </div>
      <p class="legend">
        {Object.entries(grades).map(([grade, meaning]) => (
          <span key={grade}>
            <i class={grade} />
            {meaning}
          </span>
        ))}
      </p>
    </>
  );
}

// The page is redrawn five times as often as attendance is read, and these are most of its elements.
function Cells({
  ledger,
  names,
  attendances,
  down,
}: {
  ledger: string;
  names: string[];
  attendances: Map<string, Attendance>;
  down: string[];
}) {
  const cell = (name: string) => {
    const attendance = attendances.get(name);
    const label = `${name} on ${ledger}: ${attendance?.attended ?? 0} of ${attendance?.due ?? 0} blocks${down.includes(name) ? ", and now down" : ""}`;
    return (
      <a
        key={name}
        class={down.includes(name) ? "none" : gradeOf(attendance)}
        href={link("validator", name)}
        title={label}
        tabIndex={-1}
      >
        <span class="unseen">{label}</span>
      </a>
    );
  };
  return useMemo(
    () => <span class={names.length > 60 ? "cells dense" : "cells"}>{names.map(cell)}</span>,
    [ledger, names.join(), down.join(), attendances],
  );
}
