package client

import (
	"context"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// GetBackupConnection is for package client/backup, which is separate so that other programs do not link an S3 client.
func (c *Client) GetBackupConnection() backuppb.Connection { return backupConnection{c} }

type backupConnection struct{ client *Client }

func (b backupConnection) Call(ctx context.Context, method *rpc.Method, request, response rpc.Message) error {
	return b.client.callRead(ctx, method, request, response)
}

func (b backupConnection) CallWithoutTimeout(ctx context.Context, method *rpc.Method, request, response rpc.Message) error {
	return b.client.callWithoutTimeout(ctx, method, request, response)
}

func (b backupConnection) CloseHandle(ctx context.Context, number uint64) {
	(&handle{number: number, client: b.client}).close(ctx)
}
