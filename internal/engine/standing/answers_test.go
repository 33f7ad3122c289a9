package standing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLateAnswersAgreeOnlyIfTheSecondQuestionFollowsTheFirstAnswer(t *testing.T) {
	for _, late := range []time.Duration{2 * time.Second, 20 * time.Second} {
		for calm, want := range map[time.Duration]time.Duration{time.Second: late, time.Minute: 0} {
			var timer answerTimer
			var now time.Duration
			for range 2 {
				now += calm + late
				timer.onAnswer(now-late, 4, now)
				timer.onAnswer(now-late, 4, now)
			}
			sure, likely := timer.current(now)
			require.Equal(t, want, sure)
			require.Equal(t, late, likely)
		}
	}
}
