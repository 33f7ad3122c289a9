import { gradeOf } from "../charts/attendance.js";
import { Meter } from "../charts/small.js";
import { StakeChart } from "../charts/stake.js";
import { useNetwork } from "../data/network.js";
import type { ValidatorRecord } from "../data/queries.js";
import { attendanceWindow, useAttendance, useCommissions, useValidators } from "../data/validators.js";
import { exact, percent, sum } from "../format.js";
import { Badge, Card, type Column, Heading, Loaded, Table } from "../parts/layout.js";
import { ValidatorLink } from "../parts/links.js";
import { choice, choose } from "../route.js";

const mostRows = 300;

/** Every validator, with its stake and its attendance on each ledger. */
export function ValidatorsPage() {
  const { live, outages } = useNetwork();
  const [reading, attendanceOf, commissionOf] = [useValidators(), useAttendance(), useCommissions()];
  const typed = choice("filter") ?? "";
  const filter = typed.trim().toLowerCase();
  const statusOf = ({ name, status }: ValidatorRecord) => (outages.down.has(name) ? "down" : status);
  const isCrowded = live.length > 6;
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
      isCrowded ? "centred minor" : "centred",
    ],
  );
  return (
    <>
      <Heading title="Validators" />
      <Loaded reading={reading}>
        {(validators) => {
          const total = sum(validators, (v) => (v.in_set ? v.stake : 0));
          const matches = validators.filter((v) => v.name.includes(filter) || statusOf(v) === filter);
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
                    placeholder="Name or status"
                    value={typed}
                    maxLength={100}
                    onInput={(event) => choose({ filter: event.currentTarget.value }, { amends: true })}
                  />
                }
              >
                <div class={isCrowded ? "crowded" : ""}>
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
                      ["Status", (v) => <Badge state={statusOf(v)} />],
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
                      ["Commission", ({ name }) => commissionOf(name)],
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
