// Package peer keeps a node linked to the other nodes of its ledger and carries opaque messages
// between them, in order within each of two lanes: urgent and bulk.
//
// A link is one TCP connection under mutual TLS 1.3. It comes about in four steps.
//
//  1. The dialler's knock, in the TLS server name, lets the other side turn away a connection that
//     would be the second between the two, before either has paid for a handshake.
//  2. TLS proves each side's ID, a key that the process drew when it started, and settles the Protocol.
//  3. Each side sends a hello: the format version, the ledger, and its signing keys' signatures on its ID.
//  4. Each side sends a verdict. The lower ID speaks last, so it alone picks among several connections.
//
// Nothing is lost silently. A message that is sent on a link arrives, or else the link ends and
// the handler is told; after the next Linked it should send again whatever still matters.
//
// One machine may hold hundreds of thousands of links, so a link at rest has one goroutine, its
// reader, and no timer or write buffer. Send writes to the socket itself when that takes no
// waiting, and a second goroutine exists only while the socket is full.
package peer
