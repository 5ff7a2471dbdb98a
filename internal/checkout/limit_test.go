package checkout_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/checkout"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/policy/policypb"
)

func TestCheckoutLimitAppliesToEachUser(t *testing.T) {
	runOnCluster(t, func(t *testing.T, peers []*namespace.Namespace) {
		require.NoError(t, peers[0].Policy.Update(t.Context(), func(_ *policy.Table, edit *policy.Edit) error {
			for index := range 20_000 {
				path := fmt.Sprint("/other/", index)
				edit.SetCheckout(path, &policypb.Checkout{Path: []byte(path), Uid: users[0].UID})
			}
			return nil
		}))
		_, err := checkout.New(peers[0]).CheckOut(t.Context(), users[0], []string{"/top"}, "")
		require.ErrorIs(t, err, errkind.TooLarge)
		_, err = checkout.New(peers[0]).CheckOut(t.Context(), users[1], []string{"/top"}, "")
		require.NoError(t, err)
	})
}
