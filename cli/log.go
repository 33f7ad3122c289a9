package cli

import (
	"fmt"
	"log/slog"
	"os"
)

const logVariable = "HARBOR_LOG"

// logger writes to standard error, in JSON with --json, from the level that HARBOR_LOG names.
func (p *program) logger() (*slog.Logger, error) {
	var level slog.Level
	if name := os.Getenv(logVariable); name != "" && level.UnmarshalText([]byte(name)) != nil {
		return nil, fmt.Errorf("%s is debug, info, warn or error, not %q", logVariable, name)
	}
	options := &slog.HandlerOptions{Level: level}
	if p.JSON {
		return slog.New(slog.NewJSONHandler(p.Log(), options)), nil
	}
	return slog.New(slog.NewTextHandler(p.Log(), options)), nil
}
