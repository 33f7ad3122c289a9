# A validator on a thin link stayed level only with some orders of leaders

**Found by.** The developer (a model), when [version 6 of the rules drew new leaders](../tests-and-the-order-of-leaders.md) for every test.

**How it showed.** With a downlink of 1.5 times its need, a validator fell 4 to 13 blocks behind on 7 of 16 networks, where the test allows 3. After an outage, at 1.3 times, it was not level in time on 3 of 16.

**Causes.** It asked a carrier, neighbours and committers for a part that was still arriving, and got eight copies within a second. The engine saw only whole messages, so a full link looked like a silent leader.
And near the end of catching up it asked to be spared new parts that were already on their way, and so fetched them too.

**Fix.** A link now says whether a message is partly here and still growing. While the leader's is, or those of a third of the power, the node seeks no carrier and asks for no copy, for up to 2 s.
The next leader goes only by the third. A node asks to be spared again only while its last request holds, or if it has dropped parts since.

| Validators; payments a second; link over need | Most blocks missed in a row, before | After |
| --- | --- | --- |
| 4; 200; 1.5 | 16 | 1 |
| 4; 800; 1.2 | 75 | 4 |
| 7; 200; 1.5 | 26 | 4 |
| 7; 800; 1.2 | 75 | 1 |
| 10; 400; 1.3 | 35 | 1 |

These are the worst of four or eight networks of engines. The hold first ended with the message, and began only when the block was due. That left up to 67: the news behind a long message needs a moment too, and a late greeting started a ride.

**Tests.** `TestAValidatorStaysLevelOnALinkThatItsPeersShare` and `TestAValidatorCatchesUpOnALinkWithLittleToSpare` hold on all eight networks, with their old bounds. Their links now report what is partly here, as a real one does.
`TestAMessageThatIsPartlyHereIsArriving` shows that.

The second has little slack: its link is full throughout, and hardly a block comes twice. A trial that sent each step of padding sooner made one network miss by a second, and was dropped as needless.

**Cost.** A faulty leader that trickles its bytes can put off another's repair of its block by 2 s, unless that one leads next.
