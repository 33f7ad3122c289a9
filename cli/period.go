package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/client"
)

// periodFlags returns the function that reads --since and --until.
func periodFlags(command *cobra.Command) func() (client.Period, error) {
	var period client.Period
	command.Flags().Func("since", "leave out what came before this `time`: a day in UTC such as 2027-01-31, or 2027-01-31T09:30:00+01:00", timeInto(&period.Since))
	command.Flags().Func("until", "leave out what came at this `time` or later", timeInto(&period.Until))
	return func() (client.Period, error) {
		if period.Until != 0 && period.Until <= period.Since {
			return period, errors.New("--until must be later than --since; for one day, name the next day as --until")
		}
		return period, nil
	}
}

func timeInto(t *chain.Time) func(string) error {
	return func(text string) error {
		for _, layout := range []string{time.DateOnly, time.RFC3339} {
			if parsed, err := time.Parse(layout, text); err == nil {
				// Zero would mean no limit.
				*t = max(chain.TimeOf(parsed), 1)
				return nil
			}
		}
		return fmt.Errorf("%q is neither a day such as 2027-01-31, nor a time with its zone such as 2027-01-31T09:30:00Z", text)
	}
}

// earliestZone is how far ahead of UTC any clock is.
const earliestZone = 14 * time.Hour

// earliestInto is timeInto for a day in a zone that is unknown. It takes the time at which that day first begins.
func earliestInto(t *chain.Time) func(string) error {
	return func(text string) error {
		if day, err := time.Parse(time.DateOnly, text); err == nil {
			text = day.Add(-earliestZone).Format(time.RFC3339)
		}
		return timeInto(t)(text)
	}
}
