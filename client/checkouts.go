package client

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// Checkout reserves a path, and everything below it, for one user.
type Checkout struct {
	Path string
	UID  uint32
	// Host is where User checked it out. They may change it from any workstation.
	User, Host string
	Time       time.Time
	Message    string
}

// CheckOut reserves all of paths for the calling user, or none. It fails with ErrCheckedOut if another user has one of
// them, a directory above or a path below. It reads the attributes of every file below a directory, within the timeout.
func (c *Client) CheckOut(ctx context.Context, paths []string, message string) ([]Checkout, error) {
	var list localapipb.CheckoutList
	err := c.callWrite(ctx, localapipb.CheckOutMethod, &localapipb.CheckoutRequest{Paths: encodePaths(paths), Message: []byte(message)}, &list)
	return decodeCheckouts(&list), err
}

// CheckInOptions modify CheckIn.
type CheckInOptions struct {
	// Force also ends other users' checkouts. It is for root and the peer's own user, and is recorded.
	Force bool
}

// CheckIn ends the checkouts of all of paths, or of none, and returns them. It fails with ErrNotFound if one has none.
func (c *Client) CheckIn(ctx context.Context, paths []string, options CheckInOptions) ([]Checkout, error) {
	var list localapipb.CheckoutList
	err := c.callWrite(ctx, localapipb.CheckInMethod, &localapipb.CheckoutRequest{Paths: encodePaths(paths), IsForced: options.Force}, &list)
	return decodeCheckouts(&list), err
}

// ListCheckouts returns the checkouts at, above and below path, in path order.
func (c *Client) ListCheckouts(ctx context.Context, path string) ([]Checkout, error) {
	var list localapipb.CheckoutList
	err := c.callRead(ctx, localapipb.ListCheckoutsMethod, &localapipb.CheckoutRequest{Paths: [][]byte{[]byte(path)}}, &list)
	return decodeCheckouts(&list), err
}

func encodePaths(paths []string) [][]byte {
	return sliceutil.Map(paths, func(path string) []byte { return []byte(path) })
}

func decodeCheckouts(list *localapipb.CheckoutList) []Checkout {
	return sliceutil.Map(list.Checkouts, func(held *localapipb.CheckoutInfo) Checkout {
		return Checkout{string(held.Path), held.Uid, string(held.User), held.Host, time.Unix(0, held.UnixNano), held.Message}
	})
}
