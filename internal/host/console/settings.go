package console

import (
	"fmt"
	"strings"

	"harbor/chain"
)

// SettingsUsage describes --set.
const SettingsUsage = "change a `setting=value`, such as trust_period=20s (repeatable)"

// ChangeSettings applies the values of --set, and checks the outcome.
func ChangeSettings(settings *chain.Settings, changes []string) error {
	for _, change := range changes {
		name, value, found := strings.Cut(change, "=")
		if !found {
			return fmt.Errorf("--set takes setting=value, such as trust_period=20s, not %q", change)
		}
		if err := settings.Set(name, value); err != nil {
			return err
		}
	}
	return settings.Check()
}
