package history

import (
	"harbor/app"
	"harbor/chain"
	"harbor/codec"
)

// checkpointEvery is how many updates lie between two whole sets. A set of 150 is 13 KB, ten times
// a busy block's update, so this costs a third more room than the log and bounds a replay.
const checkpointEvery = 32

var (
	logEnd = app.NewCell[chain.LogEnd]("log-end")
	// Both maps are keyed by the length of the log after the entry.
	updates     = app.NewMap[uint64, []byte]("update")
	checkpoints = app.NewMap[uint64, []byte]("set")
)

func checkpointBefore(length uint64) uint64 { return length - length%checkpointEvery }

// Begin records the set that the empty log stands for.
func Begin(c *app.Context, first *chain.Set) { checkpoints.Set(c, 0, first.Encode()) }

// LogEnd returns the end of the update log.
func LogEnd(s app.State) chain.LogEnd { return logEnd.Get(s) }

// Append adds this block's one update, which leads from previous to next. It adds none if the
// block changed nothing that consumers follow. Returned names the new members that are back from jail.
func Append(c *app.Context, previous, next *chain.Set, settings *chain.Settings, notices []chain.Notice, returned []string) {
	if next == previous && settings == nil && len(notices) == 0 {
		return
	}
	update := chain.Update{Previous: LogEnd(c), Height: c.Height, Time: c.Time, Settings: settings, Notices: notices}
	update.Records, update.Powers = Difference(previous, next)
	update.TellReturns(returned)
	entry := codec.Encode(&update)
	end := update.Previous.Append(entry)
	logEnd.Set(c, end)
	updates.Set(c, end.Length, entry)
	if end.Length%checkpointEvery == 0 {
		checkpoints.Set(c, end.Length, next.Encode())
	}
}

// Difference returns the changes that lead from one set to another, as an update holds them.
func Difference(previous, next *chain.Set) (records []chain.Validator, powers []chain.Power) {
	for _, member := range next.Members() {
		var before chain.Validator
		if index, sat := previous.ByName(member.Name); sat {
			before = previous.Members()[index]
		}
		if before == member {
			continue
		}
		if before.Power = member.Power; before == member {
			powers = append(powers, chain.Power{Name: member.Name, Power: member.Power})
		} else {
			records = append(records, member)
		}
	}
	for _, member := range previous.Members() {
		if _, stays := next.ByName(member.Name); !stays {
			powers = append(powers, chain.Power{Name: member.Name})
		}
	}
	return records, powers
}

// Entry returns the update that follows the first `after`, and the end of the log before it.
func Entry(s app.State, after uint64) (entry []byte, before chain.LogEnd, found bool) {
	entry, found = updates.Get(s, after+1)
	if !found {
		return nil, chain.LogEnd{}, false
	}
	update, err := codec.DecodeShared[chain.Update](entry)
	return entry, update.Previous, err == nil
}
