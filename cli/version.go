package cli

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"harbor/chain"
	"harbor/internal/host/console"
	"harbor/internal/host/supervisor"
	"harbor/internal/p2p/peer"
	"harbor/internal/signer/signerconn"
)

// release is the newest entry of CHANGELOG.md. The Makefile reads it from here.
const release = "0.6.0"

// A build is what this program can run. A supervisor reads it from each program that it is given.
type build struct {
	supervisor.Build
	Go     string `json:"go"`
	Format int    `json:"format"`
	// Signatures is "vector" or "library", and VectorOff the reason for the latter.
	Signatures string `json:"signatures"`
	VectorOff  string `json:"vector_off,omitempty"`
}

func (p *program) build() build {
	b := build{Go: runtime.Version(), Format: int(chain.FormatVersion)}
	b.Build = supervisor.Build{Version: release, Rules: chain.NewestRules, Links: peer.Version, Signer: signerconn.Version, Applications: map[string]uint32{}}
	b.Signatures = "vector"
	if cause := chain.VectorSignaturesOff(); cause != nil {
		b.Signatures, b.VectorOff = "library", cause.Error()
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				b.Commit = setting.Value
			}
		}
	}
	b.Refused = map[string]string{}
	for _, name := range p.applicationNames() {
		if application, err := p.application(name); err == nil {
			b.Applications[name] = application.Version
		} else {
			b.Refused[name] = err.Error()
		}
	}
	return b
}

func (p *program) versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "version",
		Short:   "Show this program's version and the applications that it can run",
		Example: "  harbor version",
		RunE: func(*cobra.Command, []string) error {
			b := p.build()
			return p.Print(b, func(w io.Writer) {
				console.Row(w, "Version", b.Version)
				if b.Commit != "" {
					console.Row(w, "Commit", b.Commit)
				}
				console.Row(w, "Built with", b.Go)
				console.Row(w, "Format", b.Format)
				console.Row(w, "Rules", b.Rules)
				console.Row(w, "Peer links", b.Links)
				if b.VectorOff == "" {
					console.Row(w, "Signatures", b.Signatures)
				} else {
					console.Row(w, "Signatures", b.Signatures+", since "+b.VectorOff)
				}
				for _, name := range p.applicationNames() {
					console.Row(w, "Application "+name, cmp.Or(b.Refused[name], fmt.Sprint(b.Applications[name])))
				}
			})
		},
	}
}
