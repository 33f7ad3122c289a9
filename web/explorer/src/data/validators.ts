import type { Attendance } from "@harbor/client/api";
import { type Node, useNetwork } from "./network.js";
import { type Reading, slowPeriodMs, useReading, useReadings } from "./poll.js";
import { queryAll, type ValidatorRecord } from "./queries.js";

/** How many of the newest blocks attendance covers. A node reads each of them once, however many viewers ask. */
export const attendanceWindow = 40;

/** Gives one ledger's attendance by validator name. */
export type AttendanceOf = (node: Node) => Reading<Map<string, Attendance>>;

/** Keeps reading the validators of every status, the largest stake first. */
export function useValidators(): Reading<ValidatorRecord[]> {
  const { service } = useNetwork().provider;
  return useReading(
    "validators",
    async (call) => {
      const all = (await queryAll(service, "validators", {}, call)).flatMap((page) => page.validators);
      return all.sort((a, b) => b.stake - a.stake || a.name.localeCompare(b.name, "en", { numeric: true }));
    },
    slowPeriodMs,
  );
}

/** Keeps reading who signed the newest blocks of each live ledger. A node that fails gives no value. */
export function useAttendance(): AttendanceOf {
  const readingOf = useReadings<Node, Map<string, Attendance>>(
    useNetwork().live,
    async ({ service }, call) => {
      const { validators } = await service.getAttendance({ count: attendanceWindow }, call);
      return new Map(validators.map((attendance) => [attendance.name, attendance]));
    },
    slowPeriodMs,
  );
  return (node) => {
    const { value, problem } = readingOf(node);
    return problem ? { problem } : { value };
  };
}

/** Keeps reading every validator's commission, and gives each in words. */
export function useCommissions(): (validator: string) => string | undefined {
  const { service } = useNetwork().provider;
  const { value } = useReading(
    "commissions",
    async (call) => {
      const all = (await queryAll(service, "commissions", {}, call)).flatMap((page) => page.commissions);
      return new Map(all.map((entry) => [entry.validator, entry]));
    },
    slowPeriodMs,
  );
  return (validator) => {
    const { commission, commission_rising_to: target } = value?.get(validator) ?? {};
    return target ? `${commission}, rising to ${target}` : commission;
  };
}
