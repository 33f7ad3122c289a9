package client_test

import (
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api/harborv1"
	"harbor/apps/payments"
	"harbor/chain"
	"harbor/client"
	"harbor/internal/ledger/ledgertest"
)

func TestAFaultyMinorityCannotChangeWhatAnOperationsFieldsMean(t *testing.T) {
	w := runningWorld(t)
	domain := w.good.Genesis().Domain
	endorse := func(name string, domain chain.Domain, text string) *harborv1.Endorsement {
		key := ledgertest.SigningKey(name)
		signature := key.Sign(chain.DescriptionDigest(domain, text))
		return &harborv1.Endorsement{Key: key.Public().String(), Signature: hex.EncodeToString(signature[:])}
	}
	quillAt := func(urls ...string) *client.Ledger {
		profile := w.profile()
		profile.URLs["quill"] = urls
		quill := w.connect(profile, client.Options{}).Open("quill", 1, 1)
		quill.Prefer(0)
		return quill
	}
	v1, v2 := w.ServeAs("quill", "v1").URL, w.ServeAs("quill", "v2").URL

	// The faulty v0 has a quarter of the power, and two nodes.
	for name, second := range map[string]func(truth, lie string) *harborv1.Endorsement{
		"its own signature again":  func(_, lie string) *harborv1.Endorsement { return endorse("v0", domain, lie) },
		"a stranger's":             func(_, lie string) *harborv1.Endorsement { return endorse("carol", domain, lie) },
		"one of the true text":     func(truth, _ string) *harborv1.Endorsement { return endorse("v1", domain, truth) },
		"one for another ledger":   func(_, lie string) *harborv1.Endorsement { return endorse("v1", w.provider.Genesis().Domain, lie) },
		"one that is no signature": func(_, _ string) *harborv1.Endorsement { return &harborv1.Endorsement{Key: "v1"} },
	} {
		swapFields := lieIn(func(r *harborv1.GetApplicationResponse) {
			truth := r.DescriptionJson
			r.DescriptionJson = strings.NewReplacer(`"asset"`, `"amount"`, `"amount"`, `"asset"`).Replace(truth)
			r.Endorsements = []*harborv1.Endorsement{endorse("v0", domain, r.DescriptionJson), second(truth, r.DescriptionJson)}
		})
		swapFields(w.bad)
		swapFields(w.good)
		for _, urls := range [][]string{{w.bad.URL}, {w.bad.URL, w.good.URL, v1}} {
			_, err := quillAt(urls...).Describe(t.Context())
			require.ErrorContains(t, err, "only by 1000 of 4000", name)
		}
		described, err := quillAt(w.bad.URL, w.good.URL, v1, v2).Describe(t.Context())
		require.NoError(t, err, name)
		require.Equal(t, payments.Application.Describe(), described, name)
	}
}

func TestAFollowersClientHasTheDescriptionFromValidators(t *testing.T) {
	w := runningWorld(t)
	frozen, profile := w.ServeAs("quill", "v0"), w.profile()
	frozen.Freeze()
	profile.URLs["quill"] = []string{frozen.URL, w.ServeAs("quill", "v1").URL, w.ServeAs("quill", "v2").URL}
	quill := w.connect(profile, client.Options{Node: w.good.URL}).Open("quill", 1, 1)
	described, err := quill.Describe(t.Context())
	require.NoError(t, err)
	require.Equal(t, payments.Application.Describe(), described)
	described, err = quill.DescribeUnverified(t.Context())
	require.NoError(t, err)
	require.Equal(t, payments.Application.Describe(), described)
}
