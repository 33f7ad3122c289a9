package devnet

import (
	"fmt"
	"syscall"
)

// resources are what a devnet needs, or what a machine can spare.
type resources struct {
	memoryBytes uint64
	threads     uint64
	// files is the open files of the process that has the most.
	files uint64
}

// About what an idle process of a devnet takes. A devnet that fails these sums cannot work, and one
// that only just passes them has no room for load.
const (
	processBytes    = 16 << 20
	peerBytes       = 48 << 10
	accountBytes    = 90
	pagedStateBytes = 512 << 20
	delegationBytes = 100
	processThreads  = 6
	spareFiles      = 64
)

// processes counts each host's supervisor and nodes.
func (o *Options) processes() int { return len(o.HostNames()) * (o.Consumers + 2) }

func (o *Options) needs() resources {
	operators, ledgers := uint64(len(o.HostNames())), uint64(o.Consumers+1)
	node := operators*peerBytes + min(uint64(o.Accounts)*accountBytes, pagedStateBytes)
	return resources{
		memoryBytes: uint64(o.processes())*processBytes + operators*(ledgers*node+uint64(o.Delegations)*delegationBytes),
		threads:     uint64(o.processes()) * processThreads,
		// The keeper has a link, a process handle and a port marker for each validator.
		files: 3*operators + spareFiles,
	}
}

func (o *Options) checkCapacity() error {
	spare, err := spareResources()
	if err != nil {
		return fmt.Errorf("the size of this machine cannot be read: %w", err)
	}
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return err
	}
	spare.files = files.Cur
	return o.fits(spare)
}

func (o *Options) fits(spare resources) error {
	const smaller = "use fewer --validators or --consumers"
	nodes := o.Operators() * (o.Consumers + 1)
	switch need := o.needs(); {
	case need.memoryBytes > spare.memoryBytes:
		return fmt.Errorf("the devnet is too large for this machine: %d nodes need %.1f GiB of memory, and %.1f GiB is free; %s, or fewer --accounts or --delegations",
			nodes, float64(need.memoryBytes)/(1<<30), float64(spare.memoryBytes)/(1<<30), smaller)
	case need.threads > spare.threads:
		return fmt.Errorf("the devnet is too large for this machine: %d nodes need %d threads, and the system allows %d more; %s",
			nodes, need.threads, spare.threads, smaller)
	case need.files > spare.files:
		return fmt.Errorf("the devnet is too large for this machine: a process needs %d open files, and the limit is %d; raise it with `ulimit -n`, or use fewer --validators",
			need.files, spare.files)
	}
	return nil
}
