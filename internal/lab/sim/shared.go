package sim

import (
	"slices"
	"time"
)

// A shared resource, such as a machine's cores or its uplink, serves all its tasks at once and equally,
// as a fair scheduler does. No task gets more than one unit.
type shared struct {
	world *world
	units int
	// tasks are in the order in which they will end.
	tasks []task
	// served is what a task would have had by the time servedAt, had it been there from the start.
	served, servedAt time.Duration
	// used adds up what all tasks have had.
	used time.Duration
	// alarms counts the events set for the next task's end, of which only the last stands.
	alarms int
}

type task struct {
	endsAt time.Duration
	done   func()
}

// serve calls done once a task has had that much of one unit.
func (s *shared) serve(amount time.Duration, done func()) {
	s.catchUp()
	t, place := task{s.served + amount, done}, len(s.tasks)
	for place > 0 && s.tasks[place-1].endsAt > t.endsAt {
		place--
	}
	s.tasks = slices.Insert(s.tasks, place, t)
	s.setAlarm()
}

func (s *shared) usedByNow() time.Duration {
	s.catchUp()
	return s.used
}

// claims is the number of shares into which the units are cut.
func (s *shared) claims() int { return max(len(s.tasks), s.units) }

func (s *shared) catchUp() {
	each := (s.world.now - s.servedAt) * time.Duration(s.units) / time.Duration(s.claims())
	s.served, s.servedAt = s.served+each, s.world.now
	s.used += each * time.Duration(len(s.tasks))
}

func (s *shared) setAlarm() {
	s.alarms++
	if len(s.tasks) == 0 {
		return
	}
	alarm := s.alarms
	s.world.after((s.tasks[0].endsAt-s.served)*time.Duration(s.claims())/time.Duration(s.units), func() {
		if s.alarms == alarm {
			s.catchUp()
			done := s.tasks[0].done
			s.tasks = slices.Delete(s.tasks, 0, 1)
			s.setAlarm()
			done()
		}
	})
}

// A line takes its steps through a shared resource one after another, as a thread or a connection does.
type line struct{ steps []step }

// A step uses the resource, then waits without it, and then has its effect.
type step struct {
	use, wait time.Duration
	effect    func()
}

func (l *line) add(on *shared, s step) {
	if l.steps = append(l.steps, s); len(l.steps) == 1 {
		l.takeStep(on)
	}
}

func (l *line) takeStep(on *shared) {
	s := l.steps[0]
	finish := func() {
		l.steps[0] = step{}
		if l.steps = l.steps[1:]; len(l.steps) > 0 {
			l.takeStep(on)
		}
		s.effect()
	}
	on.serve(s.use, func() {
		if s.wait > 0 {
			on.world.after(s.wait, finish)
		} else {
			finish()
		}
	})
}
