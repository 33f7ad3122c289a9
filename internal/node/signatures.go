package node

import (
	"log/slog"

	"harbor/chain"
)

// logSignaturePath logs which arithmetic checks signatures, and returns a function that logs it if that has changed.
func logSignaturePath(log *slog.Logger) (look func()) {
	cause := chain.VectorSignaturesOff()
	if cause == nil {
		log.Info("signatures are checked in vector lanes")
	} else {
		log.Info("signatures are checked by the library", "cause", cause)
	}
	return func() {
		if cause != nil {
			return
		}
		if cause = chain.VectorSignaturesOff(); cause != nil {
			log.Error("signatures are checked by the library from now on; test this machine, and report it", "cause", cause)
		}
	}
}
