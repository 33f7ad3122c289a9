package network

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyPublishedAddressesThatMakeAURLReachAProfile(t *testing.T) {
	published := []string{"[:1]:26100", "", "[::1]:26100", "[1:2:3:4:5:6:7]:1", "[10.0.0.1]:1", "north.example.org:26100"}
	require.Equal(t, []string{"http://[::1]:26100", "http://north.example.org:26100"}, apiURLs(published))
}
