package queryprocess

import (
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/internal/engine"
	"harbor/internal/ledger"
)

// PreviewName stands for previews wherever queries go by their names. No query can have it.
const PreviewName = "(preview)"

// previewLimit ends the wait for a handler, before the node would give up on it and refuse all other previews.
const previewLimit = 4 * time.Second

// ErrTooSlow means that a preview was given up.
var ErrTooSlow = fmt.Errorf("the transaction does not finish within %v, so its handler loops or is still setting itself up, or this node is too busy", previewLimit)

// Preview is ledger.Preview, run where Answer would run a query.
func (p *Pool) Preview(rules ledger.Rules, state app.Reader, setting ledger.Setting, raw []byte) (*harborv1.SimulateResponse, error) {
	if !IsBuilders(rules.Application) {
		return forecast(rules, state, setting, raw), nil
	}
	began := time.Now()
	answer, err := p.ask(call{Task: preview, Application: rules.Application.Name, Name: PreviewName, Request: raw, Setting: setting}, state)
	if err != nil && time.Since(began) >= previewLimit {
		return nil, ErrTooSlow
	} else if err != nil {
		return nil, err
	}
	response := new(harborv1.SimulateResponse)
	return response, proto.Unmarshal(answer, response)
}

// previewOverrunIn names the sender, since the overtime would otherwise take all previews for one sender's, and let none yield.
func previewOverrunIn(child *process, c call) *straggler {
	s := &straggler{child: child}
	if tx, err := chain.ParseTx(c.Setting.Moment.Network, c.Request); err == nil {
		s.sender = tx.Sender
	}
	return s
}

func forecast(rules ledger.Rules, state app.Reader, setting ledger.Setting, raw []byte) *harborv1.SimulateResponse {
	response := new(harborv1.SimulateResponse)
	var f *ledger.Forecast
	tx, err := chain.ParseTx(setting.Moment.Network, raw)
	if err == nil {
		f, err = ledger.Preview(rules, state, setting, tx)
	}
	if err != nil {
		response.Refusal, response.Message = engine.RefusalCode(err), shortText(err.Error())
	} else {
		response.Result, response.Message, response.Fee, response.Work = api.Result(&f.Result), shortText(f.Message), f.Fee, f.Work
	}
	return response
}

// shortText is for what an application wrote, which need be neither short nor UTF-8.
func shortText(text string) string {
	return strings.ToValidUTF8(fmt.Sprintf("%.1000s", text), "\uFFFD")
}
