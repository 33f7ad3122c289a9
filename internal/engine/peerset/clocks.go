package peerset

import "harbor/internal/engine/clockcheck"

// Clocks returns what the links know of the other validators' clocks. It visits every seat.
func (s *Set) Clocks() clockcheck.Survey {
	survey := clockcheck.Survey{Power: s.members.Power(), Witnesses: make([]clockcheck.Witness, 0, len(s.bySeat))}
	for seat, holders := range s.bySeat {
		if seat == s.self || len(holders) == 0 {
			continue
		}
		if gap, known := s.network.ClockGap(holders[0].ID); known {
			survey.Witnesses = append(survey.Witnesses, clockcheck.Witness{ClockGap: gap, Power: s.members.Members()[seat].Power})
		}
	}
	return survey
}
