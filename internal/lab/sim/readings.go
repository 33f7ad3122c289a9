package sim

import (
	"time"

	"harbor/internal/engine/pace"
)

// readings are what a process has last read of its host. As on Linux, they are of the whole host: they
// count other work, and know of no container's limit.
type readings struct {
	// load was taken at loadAt, when the cores had been busy for so long.
	load         pace.Load
	loadAt, busy time.Duration
	// crowding was taken at crowdingAt.
	crowding, crowdingAt time.Duration
}

// load tells how busy the host's cores have been since the last call.
func (p *process) load() pace.Load {
	r, now := &p.readings, p.world.now
	if span := now - r.loadAt; p.world.plan.costs != nil && span >= 400*time.Millisecond {
		cores := p.validator.machine.cores
		cores.catchUp()
		busy := float64(cores.used+cores.usedByOthers-r.busy) / float64(span)
		r.load, r.loadAt, r.busy = pace.Load{Idle: float64(cores.units) - busy, Busy: busy}, now, cores.used+cores.usedByOthers
	}
	return r.load
}

// crowding is what a real node makes of the host's run queue.
func (p *process) crowding() time.Duration {
	r, now := &p.readings, p.world.now
	if p.world.plan.costs != nil && now-r.crowdingAt >= time.Second {
		cores := p.validator.machine.cores
		beyondRoomy := int(cores.threads())/cores.units - 7
		r.crowding, r.crowdingAt = min(max(time.Duration(beyondRoomy)*200*time.Millisecond, r.crowding*15/16), 10*time.Second), now
	}
	return r.crowding
}
