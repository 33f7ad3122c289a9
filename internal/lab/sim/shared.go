package sim

import (
	"math"
	"slices"
	"time"
)

// A shared resource, such as a machine's cores or its uplink, serves all its tasks at once and equally,
// as a fair scheduler does. No task gets more than one unit.
type shared struct {
	world *world
	units int
	// limit, unless 0, is the most units that the tasks get together, as in a container.
	limit float64
	// others counts the threads of other work, which never end and are outside the limit.
	others float64
	// stolen is the part of every task's time that the machine's host takes.
	stolen float64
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

// restrict changes limit and others from now on.
func (s *shared) restrict(limit, others float64) {
	s.catchUp()
	s.limit, s.others = limit, others
	s.setAlarm()
}

// threads counts all that want to run.
func (s *shared) threads() float64 { return float64(len(s.tasks)) + s.others }

// speed is the part of a unit that each task gets.
func (s *shared) speed() float64 {
	speed := min(1, float64(s.units)/s.threads()) * (1 - s.stolen)
	if s.limit > 0 {
		speed = min(speed, s.limit/float64(len(s.tasks)))
	}
	return speed
}

func times(span time.Duration, factor float64) time.Duration {
	return time.Duration(math.Round(float64(span) * factor))
}

func (s *shared) catchUp() {
	span, speed := s.world.now-s.servedAt, s.speed()
	each := times(span, speed)
	s.served, s.servedAt = s.served+each, s.world.now
	s.used += each * time.Duration(len(s.tasks))
}

func (s *shared) setAlarm() {
	s.alarms++
	if len(s.tasks) == 0 {
		return
	}
	alarm := s.alarms
	s.world.after(times(s.tasks[0].endsAt-s.served, 1/s.speed()), func() {
		if s.alarms == alarm {
			s.catchUp()
			done := s.tasks[0].done
			s.tasks = slices.Delete(s.tasks, 0, 1)
			s.setAlarm()
			done()
		}
	})
}

// A line takes its steps one after another, as a thread or a connection does.
type line struct{ steps []step }

// A step uses a resource, and then has its effect.
type step struct {
	on     *shared
	use    time.Duration
	effect func()
}

func (l *line) add(s step) {
	if l.steps = append(l.steps, s); len(l.steps) == 1 {
		l.takeStep()
	}
}

func (l *line) takeStep() {
	s := l.steps[0]
	s.on.serve(s.use, func() {
		l.steps[0] = step{}
		if l.steps = l.steps[1:]; len(l.steps) > 0 {
			l.takeStep()
		}
		s.effect()
	})
}
