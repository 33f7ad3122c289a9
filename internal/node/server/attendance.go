package server

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
)

// An attendanceRecord is who signed one block. Finding that out reads the whole of the next, so it
// is cached.
type attendanceRecord struct {
	signers *chain.Set
	// present has no signatures, only the bits of those who made them.
	present chain.Certificate
}

func (s *service) GetAttendance(ctx context.Context, request *harborv1.GetAttendanceRequest) (*harborv1.GetAttendanceResponse, error) {
	count, err := checkCount(request.Count, api.MaxAttendanceBlocks)
	if err != nil {
		return nil, err
	}
	head, _ := s.node.Head()
	from := max(head.Height-min(head.Height, uint64(count)), s.node.Blocks().First(), 1)
	response := new(harborv1.GetAttendanceResponse)
	if from >= head.Height {
		return response, nil
	}
	response.FromHeight, response.ToHeight = from, head.Height-1
	marks := map[string][]byte{}
	for height := from; height < head.Height; height++ {
		record, err := s.attendanceAt(ctx, height)
		if err != nil {
			return nil, err
		}
		for index, member := range record.signers.Members() {
			if marks[member.Name] == nil {
				marks[member.Name] = bytes.Repeat([]byte{' '}, int(head.Height-from))
			}
			if marks[member.Name][height-from] = '-'; record.present.Has(index) {
				marks[member.Name][height-from] = '+'
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(marks)) {
		attended, absent := bytes.Count(marks[name], []byte{'+'}), bytes.Count(marks[name], []byte{'-'})
		response.Validators = append(response.Validators, &harborv1.Attendance{
			Name: name, Due: uint32(attended + absent), Attended: uint32(attended), Marks: string(marks[name]),
		})
	}
	return response, nil
}

func (s *service) attendanceAt(ctx context.Context, height uint64) (*attendanceRecord, error) {
	if record, cached := s.attendance.Get(height); cached {
		return record, nil
	}
	record := new(attendanceRecord)
	return record, s.workers.read(ctx, func() error {
		_, next, err := s.block(height + 1)
		if err != nil {
			return err
		}
		if record.signers, err = s.node.Blocks().Signers(height); err != nil {
			return s.storeError(height, err)
		}
		if next.Attendance != nil {
			record.present.Signers = bytes.Clone(next.Attendance.Signers)
		}
		s.attendance.Add(height, record)
		return nil
	})
}
