package engine

import (
	"bytes"
	"errors"
	"slices"

	"harbor/chain"
	"harbor/internal/p2p/wire"
)

func openingOf(body *chain.Body) chain.Body {
	return chain.Body{Attendance: body.Attendance, Deliveries: body.Deliveries}
}

// cutOut takes what the parcel holds out of a body, and says how to put it back.
func (a *ahead) cutOut(body []byte) (remainder []byte, splice *wire.Splice) {
	if !a.checked {
		return body, nil
	}
	rest, err := chain.DecodeBody(body)
	if err != nil {
		return body, nil
	}
	opening := openingOf(rest)
	splice = &wire.Splice{KeepsOpening: bytes.Equal(opening.Encode(), a.opening.Encode())}
	if splice.KeepsOpening {
		rest.Attendance, rest.Deliveries = nil, nil
	}
	for index, tx := range a.txs {
		if len(rest.Txs) > 0 && bytes.Equal(rest.Txs[0], tx.Raw) {
			rest.Txs = rest.Txs[1:]
		} else {
			splice.Omitted = append(splice.Omitted, uint16(index))
		}
	}
	return rest.Encode(), splice
}

// putBack undoes cutOut. It also returns the parcel's transactions that start the body.
func (a *ahead) putBack(remainder []byte, splice *wire.Splice) (body []byte, kept []*chain.Tx, err error) {
	whole, err := chain.DecodeBody(remainder)
	if err != nil {
		return nil, nil, err
	}
	if splice.KeepsOpening {
		whole.Attendance, whole.Deliveries = a.opening.Attendance, a.opening.Deliveries
	}
	kept, omitted := make([]*chain.Tx, 0, len(a.txs)), splice.Omitted
	for index, tx := range a.txs {
		if len(omitted) > 0 && int(omitted[0]) == index {
			omitted = omitted[1:]
		} else {
			kept = append(kept, tx)
		}
	}
	if len(kept)+len(whole.Txs) > chain.MaxBlockTxs {
		return nil, nil, errors.New("the parcel and its remainder hold too many transactions")
	}
	whole.Txs = slices.Concat(rawOf(kept), whole.Txs)
	return whole.Encode(), kept, nil
}
