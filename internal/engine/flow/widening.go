package flow

import "os"

// LeaderWidens selects the other design, for comparison: a leader goes by its own machine alone, and widens
// its block while it streams. journal/block-window.md has the figures.
var LeaderWidens = os.Getenv("HARBOR_LEADER_WIDENS") != ""
