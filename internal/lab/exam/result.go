package exam

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/lab/audit"
	"harbor/internal/lab/figures"
	"harbor/internal/lab/stages"
	"harbor/internal/lab/usage"
)

// The files that a host leaves, besides its profiles.
const (
	resultFile  = "result.json"
	summaryFile = "load.summary"
	tracesFile  = "blocks.traces"
	metricsFile = "metrics.gz"
	logFile     = "validator.log.gz"
)

// A Result is what one host found.
type Result struct {
	Exam      *Exam  `json:"exam"`
	Host      Host   `json:"host"`
	Validator string `json:"validator,omitempty"`
	// Start and Silences are by the proctor's clock.
	Start    chain.Time       `json:"start"`
	Silences []figures.Window `json:"silences,omitempty"`
	// This host's clock was moved by SteppedMs, and was then ahead of the proctor's by the other two.
	SteppedMs    int64  `json:"stepped_ms"`
	AheadMs      int64  `json:"ahead_ms"`
	AheadAtEndMs int64  `json:"ahead_at_end_ms"`
	Congestion   string `json:"congestion"`
	// Usage is by phase.
	Usage   map[string]*usage.Report `json:"usage,omitempty"`
	Audit   *audit.Report            `json:"audit,omitempty"`
	Failure string                   `json:"failure,omitempty"`
}

// Papers are the results of one exam, gathered from its hosts.
type Papers struct {
	exam  *Exam
	start chain.Time
	// results are by host, and summaries by region.
	results   map[string]*Result
	summaries map[string]*figures.Summary
	traces    []stages.Node
}

// Gather reads every host's results in or under some folders.
func Gather(folders ...string) (*Papers, error) {
	p := &Papers{results: map[string]*Result{}, summaries: map[string]*figures.Summary{}}
	for _, folder := range folders {
		// The last separator follows a link.
		err := filepath.WalkDir(folder+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.Name() != resultFile {
				return err
			}
			return p.add(filepath.Dir(path))
		})
		if err != nil {
			return nil, err
		}
	}
	if p.exam == nil {
		return nil, fmt.Errorf("there is no %s there; pass the folders that `exam sit --out` wrote, or one above them", resultFile)
	}
	return p, nil
}

func (p *Papers) add(folder string) error {
	result, err := home.ReadJSON[Result](filepath.Join(folder, resultFile))
	if err != nil {
		return err
	}
	if result.Exam == nil || result.Exam.Settle() != nil {
		return fmt.Errorf("%s holds the result of something else than an exam", folder)
	}
	if p.exam == nil {
		p.exam = result.Exam
	}
	if p.start == 0 {
		p.start = result.Start
	}
	if result.Exam.fingerprint() != p.exam.fingerprint() || result.Start != 0 && result.Start != p.start {
		return fmt.Errorf("%s is from another run than the folders before it; report on one run at a time", folder)
	}
	if p.results[result.Host.Name] != nil {
		return nil
	}
	p.results[result.Host.Name] = result
	if result.Host.Load {
		var summary *figures.Summary
		if summary, err = figures.Load(filepath.Join(folder, summaryFile)); err == nil {
			p.summaries[result.Host.Region] = summary
		}
	} else {
		var nodes []stages.Node
		nodes, err = stages.Load(filepath.Join(folder, tracesFile))
		p.traces = append(p.traces, nodes...)
	}
	// A host that failed has said why its files are missing.
	if errors.Is(err, fs.ErrNotExist) && result.Failure != "" {
		return nil
	}
	return err
}
