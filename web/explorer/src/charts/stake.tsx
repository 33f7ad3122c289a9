import type { ValidatorRecord } from "../data/queries.js";
import { counted, exact, percent, sum } from "../format.js";
import { link } from "../route.js";

/** The set's power from the largest validator to the smallest, with the marks at which faults begin to matter. */
export function StakeChart({ validators }: { validators: ValidatorRecord[] }) {
  const seated = validators.filter((validator) => validator.in_set);
  const total = sum(seated, (validator) => validator.stake);
  let before = 0;
  const parts = seated.map(({ name, stake }) => {
    const third = 3 * before < total ? "first" : 3 * before <= 2 * total ? "second" : "last";
    before += stake;
    return { name, stake, third };
  });
  const [toHalt, toQuorum] = [
    parts.filter(({ third }) => third === "first").length,
    parts.filter(({ third }) => third !== "last").length,
  ];
  return (
    <>
      <div class="stake">
        {parts.map(({ name, stake, third }) => (
          <a
            key={name}
            class={third}
            style={{ width: percent(stake, total, 4) }}
            href={link("validator", name)}
            title={`${name}: ${exact(stake)}, ${percent(stake, total)}`}
            tabIndex={-1}
          >
            <span class={stake / total > 0.024 * name.length ? "" : "unseen"}>{name}</span>
          </a>
        ))}
        <span class="mark" style={{ left: percent(1, 3, 4) }}>
          1/3
        </span>
        <span class="mark" style={{ left: percent(2, 3, 4) }}>
          2/3
        </span>
      </div>
      <p class="legend">
        <span>
          <i class="first" />
          {counted(toHalt, "validator")} could stop every ledger
        </span>
        <span>
          <i class="second" />
          {toQuorum} together {toQuorum === 1 ? "is" : "are"} a quorum
        </span>
        <span>
          <i class="last" />
          {exact(seated.length - toQuorum)} more
        </span>
      </p>
    </>
  );
}
