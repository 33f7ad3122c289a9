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

// An attendanceRecord is who signed one full block. Finding that out reads the whole of the next, so it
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
	var records []*attendanceRecord
	for recorder, first := head.LastFull().Height, max(s.node.Blocks().First(), 1); recorder > first && len(records) < count; {
		record, err := s.attendanceIn(ctx, recorder, first)
		if err != nil {
			return nil, err
		}
		if recorder = record.present.Height; recorder >= first {
			records = append(records, record)
		}
	}
	response := new(harborv1.GetAttendanceResponse)
	if slices.Reverse(records); len(records) == 0 {
		return response, nil
	}
	response.FromHeight, response.ToHeight = records[0].present.Height, records[len(records)-1].present.Height
	marks := map[string][]byte{}
	for i, record := range records {
		for index, member := range record.signers.Members() {
			if marks[member.Name] == nil {
				marks[member.Name] = bytes.Repeat([]byte{' '}, len(records))
			}
			if marks[member.Name][i] = '-'; record.present.Has(index) {
				marks[member.Name][i] = '+'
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

// attendanceIn returns the record that a full block holds. It has no signers if its own block is below first.
func (s *service) attendanceIn(ctx context.Context, recorder, first uint64) (*attendanceRecord, error) {
	if record, cached := s.attendance.Get(recorder); cached {
		return record, nil
	}
	record := new(attendanceRecord)
	return record, s.workers.read(ctx, func() error {
		_, body, err := s.block(recorder)
		if err != nil || body.Attendance == nil || body.Attendance.Height < first {
			return err
		}
		record.present = chain.Certificate{Statement: body.Attendance.Statement, Signers: bytes.Clone(body.Attendance.Signers)}
		if record.signers, err = s.node.Blocks().Signers(record.present.Height); err != nil {
			return s.storeError(record.present.Height, err)
		}
		s.attendance.Add(recorder, record)
		return nil
	})
}
