package disk

import (
	"encoding/binary"
	"hash/crc32"
)

// ChecksumBytes is the size of a checksum.
const ChecksumBytes = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of data that lies at offset in its file. Starting from the offset
// also catches good bytes in the wrong place.
func Checksum(data []byte, offset int64) []byte {
	return binary.BigEndian.AppendUint32(make([]byte, 0, ChecksumBytes), crc32.Update(uint32(offset), castagnoli, data))
}

// Checked takes data followed by its checksum, and returns the data if the two agree.
func Checked(summed []byte, offset int64) (data []byte, ok bool) {
	size := len(summed) - ChecksumBytes
	if size < 0 || string(summed[size:]) != string(Checksum(summed[:size], offset)) {
		return nil, false
	}
	return summed[:size:size], true
}
