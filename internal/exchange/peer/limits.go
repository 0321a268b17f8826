package peer

import "time"

const (
	// chunkSize is the most of one message that is written before an urgent
	// message gets its turn. With its header it fills one TLS record.
	chunkSize = 16<<10 - headerSize
	// unsentLimit keeps bulk data in our queue, where it can be overtaken,
	// instead of in the kernel's, where it cannot.
	unsentLimit = 32 << 10

	// As much as the largest message may always be queued for one peer. Beyond
	// that all peers share sharedBacklog, and whoever has most gives way.
	sharedBacklog = 8 << 20
	// Messages to many peers are kept once. A peer is disconnected when it is
	// behind with those by commonBacklog times the largest message, or when it
	// has taken no message while maxIgnored bytes were sent to it.
	commonBacklog = 32
	maxIgnored    = 24 << 20
	// inboxQuota is what one peer may have waiting to be handled, besides the
	// message being read. Past it we stop reading, and TCP pushes back.
	inboxQuota = 32 << 10
	// A channel's message is dropped if channelBacklog bytes of that channel wait
	// to be sent to the peer, or if more would wait to be handled than channelQuota and one largest message.
	channelBacklog = 2 * MaxChannelMessage
	channelQuota   = 128 << 10
	// messageOverhead is added to a message's size in both queues, so that
	// empty messages are not free.
	messageOverhead = 64

	// Reading from all peers together is limited to about totalRate bytes a
	// second, in equal shares of at least minPeerRate. A message costs
	// messageCost more than its size, for the signature check that it may
	// cause. peerBurst lets one peer supply a whole input set at once.
	totalRate   = 16 << 20
	minPeerRate = 64 << 10
	messageCost = 1 << 10
	peerBurst   = 24 << 20
	// floodCost is how many times more a channel's message costs if it is dropped while its
	// sender rests. It has crossed the line by then, and only reading less makes TCP push back.
	floodCost = 32
	// connectionCost is charged for each incoming connection of a member.
	connectionCost = 32 << 10
	// connectionOverhead stands for a handshake and the greetings after it, in Event.Overhead.
	connectionOverhead = 8 << 10

	// A peer is disconnected once silentBeats heartbeats and minSilence have
	// both passed with nothing received.
	silentBeats = 3
	minSilence  = 3 * time.Second

	// connectTimeout is short so that a healed path is found by a fresh SYN
	// and not by the kernel's ever slower retransmissions.
	connectTimeout   = 2 * time.Second
	handshakeTimeout = 5 * time.Second
	minRedial        = 50 * time.Millisecond
	maxRedial        = time.Second
	// A standby's address often leads to the process that still goes by its
	// older key, where each attempt costs a handshake.
	maxStandbyRedial = 5 * time.Second

	// maxHandshakes bounds connections that have not yet proved who they are,
	// and handshakeBytes what each may send until it has.
	maxHandshakes  = 256
	handshakeBytes = 8 << 10
	// handshakeRate bounds the incoming handshakes that are worked on in a second.
	// All that wait get their turn well within handshakeTimeout.
	handshakeRate  = 200
	handshakeBurst = 512
)
