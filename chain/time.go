package chain

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// Time is a moment in milliseconds since 1970. Its text form is RFC 3339.
type Time uint64

// Duration is a span in milliseconds. Its text form is like "20s", "21d" or "never".
type Duration uint64

// The units of a Duration.
const (
	Millisecond Duration = 1
	Second               = 1000 * Millisecond
	Minute               = 60 * Second
	Hour                 = 60 * Minute
	Day                  = 24 * Hour
)

const (
	// EndOfTime is the last moment that RFC 3339 can write. Adding saturates there.
	EndOfTime Time = 253_402_300_799_999
	// Never is a span that takes any moment to EndOfTime.
	Never = Duration(EndOfTime)
)

// TimeOf converts from the standard library's time.
func TimeOf(t time.Time) Time { return Time(max(t.UnixMilli(), 0)) }

// Add returns t+d, or EndOfTime if that is sooner.
func (t Time) Add(d Duration) Time { return min(min(t, EndOfTime)+Time(min(d, Never)), EndOfTime) }

// Since returns how much later t is than earlier, or 0 if it is not later.
func (t Time) Since(earlier Time) Duration { return Duration(t - min(t, earlier)) }

// Std converts to the standard library's time.
func (t Time) Std() time.Time { return time.UnixMilli(int64(min(t, EndOfTime))).UTC() }

func (t Time) String() string { return t.Std().Format("2006-01-02T15:04:05.000Z07:00") }

// MarshalText writes the time in RFC 3339.
func (t Time) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText reads a time in RFC 3339.
func (t *Time) UnmarshalText(text []byte) error {
	parsed, err := time.Parse(time.RFC3339, string(text))
	if err != nil {
		return fmt.Errorf("%q is not an RFC 3339 time such as 2027-01-05T12:00:00Z", text)
	}
	*t = TimeOf(parsed)
	return nil
}

// longestSpan is a century, which fits the standard library's duration.
const longestSpan = 36_500 * Day

// DurationOf converts from the standard library's duration.
func DurationOf(d time.Duration) Duration { return Duration(max(d.Milliseconds(), 0)) }

// Std converts to the standard library's duration, up to a century.
func (d Duration) Std() time.Duration { return time.Duration(min(d, longestSpan)) * time.Millisecond }

func (d Duration) String() string {
	switch {
	case d >= Never:
		return "never"
	case d > 0 && d%Day == 0:
		return fmt.Sprintf("%dd", d/Day)
	default:
		return d.Std().String()
	}
}

// MarshalText writes the span as UnmarshalText reads it.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText reads a span such as "500ms", "1m30s", "21d" or "never".
func (d *Duration) UnmarshalText(text []byte) error {
	if string(text) == "never" {
		*d = Never
		return nil
	}
	if count, ok := strings.CutSuffix(string(text), "d"); ok {
		if days, err := strconv.ParseUint(count, 10, 64); err == nil && days <= uint64(longestSpan/Day) {
			*d = Duration(days) * Day
			return nil
		}
	}
	parsed, err := time.ParseDuration(string(text))
	if err != nil || parsed < 0 || parsed%time.Millisecond != 0 || parsed > longestSpan.Std() {
		return fmt.Errorf("%q is not a period in whole milliseconds such as 500ms, 20s, 2m or 21d", text)
	}
	*d = DurationOf(parsed)
	return nil
}
