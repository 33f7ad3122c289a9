# The audit accused a raise that waited across an upgrade

`TestRandomHistoriesRaiseNoFalseAlarm` draws new histories at each run, and one failed: "the penalty of v1 is raised, with no proof on a stake over a tenth larger".

The provider was right. Under version 2 of the rules, a graver proof had reopened a penalty. The provider then moved to version 3 within the five blocks before the raise was fixed. That move turns a waiting raise
into a proven height, and takes its stage out of the record until the sweep announces it. The audit ran in between, and demanded the stage.

The audit needs the stage only to tell which of a validator's two penalties an event means. It now accepts a penalty whose record has no later stage, unless the other's record claims the event.
It still demands the graver proof. Under version 2 it still demands the stage too, when the raise is fixed.

`TestARaiseThatWaitsAcrossTheMoveToTheThirdRulesRaisesNoFalseAlarm` audits after each block of such a history.
