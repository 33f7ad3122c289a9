package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFewFailoversPassTheAudit(t *testing.T) {
	require.Greater(t, play(t, "failover", "--only", "freeze,random", "--size", "8", "--duration", "15s").Faults, 2)
}
