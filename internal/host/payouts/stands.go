package payouts

import (
	"context"
	"errors"
	"fmt"

	"harbor/chain"
	"harbor/client"
	"harbor/light"
)

var errAbandoned = errors.New("a node gave a block that has been abandoned")

// checkHeader fails unless a header's child or the ledger's standing names it, since an abandoned block keeps its certificate.
func checkHeader(ctx context.Context, ledger *client.Ledger, header *chain.Header) error {
	height := header.Height
	if ledger.Seen() <= height {
		// A child is quicker than a standing, and needs no quorum.
		if _, err := ledger.Header(ctx, 0); err != nil {
			return err
		}
	}
	if ledger.Seen() <= height {
		newest, err := ledger.Standing(ctx)
		switch {
		case err != nil:
			return err
		case newest.Height == height && newest.Hash != chain.Hash{}:
			return checkNamed(header, newest.Hash)
		case newest.Height <= height && newest.State == light.Ended:
			// The end decides what lies past it, and a forced takeover records no hash.
			return nil
		case newest.Height < height:
			return fmt.Errorf("%w, since block %d is the newest", errAbandoned, newest.Height)
		}
	}
	child, err := ledger.Header(ctx, height+1)
	if err != nil {
		return err
	}
	return checkNamed(header, child.Header.Parent)
}

func checkNamed(header *chain.Header, named chain.Hash) error {
	if header.Hash() != named {
		return errAbandoned
	}
	return nil
}
