package audit

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/client"
	"harbor/internal/crosschain/provider"
	"harbor/internal/lab/assetmodel"
	"harbor/internal/lab/history"
	"harbor/internal/lab/netview"
)

// catchUpWithin is how long the nodes get to answer, and to show a block that the history has, as after a restart.
const catchUpWithin = 15 * time.Second

// A subject is one ledger under audit.
type subject struct {
	netview.Ledger
	history *history.Batch
	// known is the highest height that is known to be final before the nodes are asked.
	known  uint64
	survey *survey
	// latePath holds the ledger's state after lateHeader, if a node gave it.
	latePath   string
	lateHeader *client.Header
	counts     []Count
	account    *assetmodel.Account
	escapes    []Escape
	unrelayed  error
}

// fixEnd hears every node, and then takes the state that the audit will end with.
func (a *auditor) fixEnd(ctx context.Context, s *subject) error {
	for _, seen := range s.history.Blocks {
		s.known = max(s.known, seen.Height)
	}
	s.survey = a.surveyThrough(ctx, s, s.known)
	// Without a block there is no later state to ask for.
	if s.survey.height() == 0 {
		return ctx.Err()
	}
	urls := make([]string, len(s.survey.witnesses))
	for i, w := range s.survey.witnesses {
		urls[i] = w.url
	}
	// A node that has not caught up gives no state. The report then says that none was compared.
	s.latePath = filepath.Join(a.folder, fmt.Sprintf("%d.late", s.Record.ID))
	s.lateHeader, _ = s.At(urls...).Export(ctx, s.latePath)
	return ctx.Err()
}

// surveyThrough gives the nodes time to answer, and to reach a height.
func (a *auditor) surveyThrough(ctx context.Context, s *subject, height uint64) *survey {
	for deadline := time.Now().Add(catchUpWithin); ; time.Sleep(time.Second) {
		heard := surveyNodes(ctx, a.http, s.Ledger)
		starting := len(heard.witnesses) == 0 && s.Record.State == provider.StateRunning
		if heard.height() >= height && !starting || time.Now().After(deadline) || ctx.Err() != nil {
			return heard
		}
	}
}

// checkBeyond judges the newest block that anyone has seen, if that lies past the end that was checked. The ledger
// has usually gone on since, but it may have lost that block.
func (a *auditor) checkBeyond(ctx context.Context, s *subject, sightings map[uint64][]sighting) error {
	height := slices.Max(append(slices.Collect(maps.Keys(sightings)), 0))
	if height <= s.end() {
		return nil
	}
	heard, seen := a.surveyThrough(ctx, s, height), sightings[height][0]
	switch {
	case heard.height() < height && slices.ContainsFunc(heard.witnesses, func(w witness) bool { return w.isBehind }):
		return fmt.Errorf("%s has block %d of %s, and a node at height %d has not caught up; audit again once it has", seen.witness, height, s.Name(), heard.height())
	case heard.height() < height && heard.unreachable == 0:
		return &Violation{OneBlock, s.Name(), height, fmt.Sprintf("%s has block %v, and no node is past height %d", seen.witness, seen.hash, heard.height())}
	case heard.height() < height:
		return fmt.Errorf("%s has block %d of %s, which no node that answers has; start the other %d", seen.witness, height, s.Name(), heard.unreachable)
	}
	page, err := heard.witnesses[0].page(ctx, &harborv1.GetBlocksRequest{FromHeight: height, Count: 1})
	if err != nil {
		return fmt.Errorf("the audit could not read block %d of %s: %w", height, s.Name(), err)
	}
	held, err := api.ParseCertifiedHeader(page[0].Block)
	if err == nil && held.Header.Hash() != seen.hash {
		return &Violation{OneBlock, s.Name(), height, fmt.Sprintf("%s has block %v, and a node has %v", seen.witness, seen.hash, held.Header.Hash())}
	}
	return err
}

func (s *subject) end() uint64 {
	if s.lateHeader == nil {
		return s.survey.height()
	}
	return max(s.survey.height(), s.lateHeader.Header.Height)
}

func (a *auditor) open(ctx context.Context, s *subject) (r *record, err error) {
	r = &record{history: s.history, sightings: s.survey.sightings, blocks: s.survey.blocks(ctx, s.end())}
	if r.genesis, err = a.net.Genesis(ctx, s.Ledger); err != nil {
		return nil, err
	}
	path := a.net.Home.StatePath(r.genesis.FirstState)
	if _, err := os.Stat(path); err != nil {
		path = filepath.Join(a.folder, fmt.Sprintf("%d.first", s.Record.ID))
		if err := a.net.Provider().GetFirstState(ctx, r.genesis.FirstState, path); err != nil {
			return nil, fmt.Errorf("the audit needs the first state of %s: %w", s.Name(), err)
		}
	}
	var loading errgroup.Group
	loading.Go(func() (err error) {
		r.first, err = loadStatement(path, app.Moment{Domain: s.Domain()})
		return err
	})
	if late := s.lateHeader; late != nil {
		loading.Go(func() (err error) {
			r.late, err = loadStatement(s.latePath, app.Moment{Domain: s.Domain(), Height: late.Header.Height, Time: late.Header.Time})
			return err
		})
	}
	if err := loading.Wait(); err != nil {
		return nil, err
	}
	if r.first.root != r.genesis.FirstState {
		return nil, fmt.Errorf("%s is not the first state of %s; delete it", path, s.Name())
	}
	return r, nil
}

// checkHeard fails if a ledger went unchecked. Nobody has to run one that has had its notice.
func (s *subject) checkHeard() error {
	if len(s.survey.witnesses) > 0 || s.Record.State != provider.StateRunning && s.known == 0 {
		return nil
	}
	return fmt.Errorf("none of the %d nodes of %s answers; start them, or see `harbor devnet nodes` for their hosts", s.survey.unreachable, s.Name())
}
