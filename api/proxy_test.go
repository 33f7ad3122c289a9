package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/api"
)

func TestAURLIsShownWithoutItsNameOrPassword(t *testing.T) {
	for url, shown := range map[string]string{
		"http://node:7200": "http://node:7200", "http://key@node": "http://xxxxx@node", "https://key:@node": "https://xxxxx@node",
		"http://shop:p@ss@node:7200": "http://xxxxx@node:7200", "shop:a://b@node": "xxxxx@node",
	} {
		require.Equal(t, shown, api.ShowURL(url))
	}
}
