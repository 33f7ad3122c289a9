package sockopt

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// lookupTimeout outlasts two silent name servers, for each of which a resolver waits five seconds.
	lookupTimeout = 20 * time.Second
	// nextAddressAfter is how long one of a name's addresses is tried alone, as in RFC 8305.
	nextAddressAfter = 250 * time.Millisecond
	maxAddresses     = 8
	// slowLookup is far longer than a name server takes that answers.
	slowLookup = 2 * time.Second
)

// slowLookupAt is for the whole process, as its name servers are.
var slowLookupAt atomic.Pointer[time.Time]

// AreLookupsSlow reports whether a dial has been waiting for a name server of late.
func AreLookupsSlow() bool {
	at := slowLookupAt.Load()
	return at != nil && time.Since(*at).Abs() < lookupTimeout
}

// Dial is dialer.DialContext, except that the dialer's Timeout is for each address, and begins once the name has
// been looked up. A lookup that is cut short starts again at the same silent name server, and so never ends.
func Dial(ctx context.Context, dialer *net.Dialer, network, address string) (net.Conn, error) {
	conn, _, err := DialInTurn(ctx, dialer, network, address, 0)
	return conn, err
}

// DialInTurn is Dial for a caller that has found so many of a name's addresses to connect and then stay silent, as
// a frozen process does. Those come last. It also returns how many addresses there are.
func DialInTurn(ctx context.Context, dialer *net.Dialer, network, address string, silent int) (_ net.Conn, addresses int, _ error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" || net.ParseIP(host) != nil {
		conn, err := dialer.DialContext(ctx, network, address)
		return conn, 1, err
	}
	lookup, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	slow := time.AfterFunc(slowLookup, func() { slowLookupAt.Store(new(time.Now())) })
	found, err := cmp.Or(dialer.Resolver, net.DefaultResolver).LookupIPAddr(lookup, host)
	slow.Stop()
	if err != nil {
		return nil, 0, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	found = inTurn(alternate(found), silent)
	conn, err := dialAny(ctx, dialer, network, found, port)
	return conn, len(found), err
}

func inTurn(addresses []net.IPAddr, passed int) []net.IPAddr {
	first := passed % max(len(addresses), 1)
	return slices.Concat(addresses[first:], addresses[:first])
}

// alternate takes the two families in turn, since a host often has no route for one of them.
func alternate(addresses []net.IPAddr) (mixed []net.IPAddr) {
	var preferred, other []net.IPAddr
	for _, address := range addresses {
		if (address.IP.To4() == nil) == (addresses[0].IP.To4() == nil) {
			preferred = append(preferred, address)
		} else {
			other = append(other, address)
		}
	}
	for i := range addresses {
		for _, family := range [][]net.IPAddr{preferred, other} {
			if i < len(family) && len(mixed) < maxAddresses {
				mixed = append(mixed, family[i])
			}
		}
	}
	return mixed
}

// dialAny returns the first connection that is made, or else the first failure.
func dialAny(ctx context.Context, dialer *net.Dialer, network string, addresses []net.IPAddr, port string) (_ net.Conn, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	returned := make(chan struct{})
	defer close(returned)
	made, failed := make(chan net.Conn), make(chan error, len(addresses))
	try := func(address net.IPAddr) {
		conn, err := dialer.DialContext(ctx, network, net.JoinHostPort(address.String(), port))
		if err != nil {
			failed <- err
			return
		}
		select {
		case made <- conn:
		case <-returned:
			_ = conn.Close() // Nothing was written to it.
		}
	}
	for begun, ended := 0, 0; ended < len(addresses); {
		var next <-chan time.Time
		if begun < len(addresses) {
			go try(addresses[begun])
			begun, next = begun+1, time.After(nextAddressAfter)
		}
		select {
		case conn := <-made:
			return conn, nil
		case err := <-failed:
			ended, failure = ended+1, cmp.Or(failure, err)
		case <-next:
		}
	}
	return nil, cmp.Or[error](failure, &net.AddrError{Err: "the name has no address"})
}
