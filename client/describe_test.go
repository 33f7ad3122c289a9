package client_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
	"harbor/apps/payments"
	"harbor/client"
)

func TestOneNodeCannotChangeWhatAnOperationsFieldsMean(t *testing.T) {
	w := runningWorld(t)
	lieIn(func(r *harborv1.GetApplicationResponse) {
		r.DescriptionJson = strings.NewReplacer(`"asset"`, `"amount"`, `"amount"`, `"asset"`).Replace(r.DescriptionJson)
	})(w.bad)
	_, err := w.quill().Describe(t.Context())
	require.ErrorContains(t, err, "no second node")

	profile := w.profile()
	profile.URLs["quill"] = append(profile.URLs["quill"], w.Serve("quill").URL)
	quill, err := w.connect(profile, client.Options{}).Ledger(t.Context(), "quill")
	require.NoError(t, err)
	quill.Prefer(0)
	described, err := quill.Describe(t.Context())
	require.NoError(t, err)
	require.Equal(t, payments.Application.Describe(), described)
}
