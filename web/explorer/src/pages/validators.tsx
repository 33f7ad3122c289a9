import { useState } from "preact/hooks";
import { gradeOf } from "../charts/attendance.js";
import { Meter } from "../charts/small.js";
import { StakeChart } from "../charts/stake.js";
import { useNetwork } from "../data/network.js";
import type { ValidatorRecord } from "../data/queries.js";
import { attendanceWindow, useAttendance, useCommissions, useValidators } from "../data/validators.js";
import { exact, percent, sum } from "../format.js";
import { Badge, Card, type Column, Heading, Loaded, Table } from "../parts/layout.js";
import { ValidatorLink } from "../parts/links.js";

const mostRows = 300;

/** Every validator, with its stake and its attendance on each ledger. */
export function ValidatorsPage() {
  const { live } = useNetwork();
  const [reading, attendanceOf, commissionOf] = [useValidators(), useAttendance(), useCommissions()];
  const [filter, setFilter] = useState("");
  const attendanceColumns = live.map(
    (ledger): Column<ValidatorRecord> => [
      ledger.name,
      ({ name }) => {
        const { value, problem } = attendanceOf(ledger);
        const attendance = value?.get(name);
        const grade = gradeOf(attendance);
        if (!value)
          return (
            <span class="muted" title={problem}>
              {problem && "?"}
            </span>
          );
        return (
          <span class={`grade ${grade}`}>
            {attendance && grade !== "out" ? percent(attendance.attended, attendance.due, 0) : "–"}
          </span>
        );
      },
      "centred",
    ],
  );
  return (
    <>
      <Heading title="Validators" />
      <Loaded reading={reading}>
        {(validators) => {
          const total = sum(validators, (v) => (v.in_set ? v.stake : 0));
          const matches = validators.filter(({ name, status }) => name.includes(filter) || status === filter);
          return (
            <>
              <Card title="Stake" note={`${exact(total)} in the set`}>
                <StakeChart validators={validators} />
              </Card>
              <Card
                title={`Power, and attendance in the last ${attendanceWindow} blocks`}
                note={
                  <input
                    type="search"
                    aria-label="Filter validators"
                    placeholder="Filter by name or status"
                    onInput={(event) => setFilter(event.currentTarget.value.trim().toLowerCase())}
                  />
                }
              >
                <div class={live.length > 6 ? "crowded" : ""}>
                  <Table
                    rows={matches.slice(0, mostRows)}
                    empty="No validator matches."
                    columns={[
                      [
                        "Validator",
                        ({ name }) => (
                          <strong>
                            <ValidatorLink name={name} />
                          </strong>
                        ),
                      ],
                      ["Status", ({ status }) => <Badge state={status} />],
                      ["Stake", ({ stake }) => exact(stake), "number"],
                      [
                        "Power",
                        (v) =>
                          v.in_set && (
                            <span class="beside">
                              <Meter share={v.stake / (validators[0]?.stake ?? 1)} />
                              {percent(v.stake, total)}
                            </span>
                          ),
                        "minor",
                      ],
                      ["Commission", ({ name }) => commissionOf(name), "minor"],
                      ...attendanceColumns,
                    ]}
                  />
                </div>
                {matches.length > mostRows && (
                  <p class="muted">Filter to see the other {exact(matches.length - mostRows)}.</p>
                )}
              </Card>
            </>
          );
        }}
      </Loaded>
    </>
  );
}
