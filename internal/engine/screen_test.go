package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/engine"
)

func TestAForgeryTakesNothingFromACallerWhoIsScreenedWithIt(t *testing.T) {
	c := newFeeCluster(t, 100)
	entry := c.members[0]
	forged, genuine := c.withForgery(c.signedBy(0, 1, paying(90))), c.signedBy(0, 1, paying(90))
	batches := entry.ScreenAll([][][]byte{rawOf(forged), {{0}}, rawOf(genuine)})
	entry.Verify(batches...)
	entry.Admit(batches...)
	require.Equal(t, engine.RefusedSignature, batches[0].Admissions[0].Err.Code)
	require.Equal(t, engine.RefusedMalformed, batches[1].Admissions[0].Err.Code)
	require.Equal(t, []engine.Admission{{ID: genuine[0].ID, Pooled: true}}, batches[2].Admissions)
}
