//! Every binary format, and the frames that carry them, with nothing behind them to slow the fuzzer down.
//!
//! Oracle: a value has one encoding only, since ids and signatures are taken over it.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Attestation, Block, Once, Request, Seal};
use futures::executor::block_on;
use join::message::{Answer, Question};
use p2p::{Control, Frame, Purpose};

use crate::{Outcome, encode, replica};

const FORMATS: [fn(&[u8]) -> bool; 19] = [
    decodes::<Block>,
    decodes::<Seal>,
    decodes::<Request>,
    decodes::<Attestation>,
    decodes::<chain::Action>,
    decodes::<chain::Body>,
    decodes::<policy::tx::proposal::Terms>,
    decodes::<seal::Message>,
    decodes::<(primitives::Key, cosign::protocol::message::Message)>,
    decodes::<vault::SignerSet>,
    decodes::<Control>,
    holds_frames,
    decodes::<snapshot::Manifest>,
    decodes::<chain::SignedSnapshot>,
    decodes::<chain::Credit>,
    is_forward_memo,
    decodes::<join::message::Question>,
    decodes::<Answer>,
    |bytes| join::decode_old_blocks(bytes).is_some(),
];

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let network = chain::testing::Network::default();
    let address = node::PeerAddress::of(&chain::testing::device(0), ([127, 0, 0, 1], 7700).into());
    let controls = [
        Control::Hello { port: 7700, purpose: Purpose::Federation },
        Control::Welcome { addresses: vec![address], full: false },
    ];
    let mut bodies: Vec<_> = replica::messages().map(|message| message[1..].to_vec()).collect();
    let request = network.withdrawal(0, 0, primitives::Sats(50_000));
    let named = Request { once: Once::Named { last_height: primitives::Height(9) }, ..request.clone() };
    bodies.extend([&request, &named, &request.clone().into_duplicate()].map(encode));
    bodies.push(encode(&network.chain().office().signers));
    bodies.extend(
        ["wire-chain.hex", "wire-cosign.hex", "snapshot.hex", "basalt.hex"]
            .into_iter()
            .flat_map(golden::recorded)
            .map(|it| it.1),
    );
    bodies.extend(controls.iter().map(encode));
    bodies.extend(of_joining(&network));
    let frames = controls.map(Frame::Control).into_iter().chain([Frame::Message([7; 40].into())]);
    bodies.push(frames.flat_map(|frame| written(&frame)).collect());

    let tagged = |body: Vec<u8>| (0..FORMATS.len() as u8).map(move |format| [&[format][..], &body].concat());
    bodies.into_iter().flat_map(tagged).filter(|seed| run(seed) == Outcome::Taken).collect()
}

fn of_joining(network: &chain::testing::Network) -> Vec<Vec<u8>> {
    let block = network.block(&network.genesis.header(), 0, chain::Body::default());
    let proof = join::SnapshotProof { headers: vec![block.header], body: block.body.clone() };
    let chunks = vec![snapshot::Chunk::of(b"rows")];
    let manifest = snapshot::Manifest::new(vec![snapshot::Part { name: "accounts".into(), chunks }]);
    let basalt = bitcoin::constants::genesis_block(bitcoin::Network::Regtest);
    let step = books::step::Step::new(primitives::BasaltHeight(1), &basalt, &basalt.txdata[0], None);
    let answers =
        [Answer::Snapshot(proof.into()), Answer::Steps(Vec::from_iter(step)), Answer::Chunk(vec![7; 9])];
    let answers = answers.into_iter().chain(manifest.map(Answer::Manifest)).map(|it| encode(&it));
    answers.chain([encode(&Question::Blocks(block.id())), encode(&(Vec::<Seal>::new(), block))]).collect()
}

pub(crate) fn run(input: &[u8]) -> Outcome {
    let Some((&format, body)) = input.split_first() else { return Outcome::Refused };
    Outcome::taken_if(FORMATS[usize::from(format) % FORMATS.len()](body))
}

fn decodes<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> bool {
    borsh::from_slice::<T>(bytes).inspect(|value| assert_eq!(encode(value), bytes)).is_ok()
}

fn is_forward_memo(bytes: &[u8]) -> bool {
    let script = bitcoin::Script::from_bytes(bytes);
    chain::ForwardMemo::read(script).inspect(|memo| assert_eq!(*memo.script(), *script)).is_some()
}

fn holds_frames(bytes: &[u8]) -> bool {
    let (mut unread, mut start) = (bytes, 0);
    while let Ok(frame) = block_on(Frame::read(&mut unread)) {
        let read = &bytes[start..bytes.len() - unread.len()];
        let [keep_alive, message] =
            [Frame::Control(Control::KeepAlive), Frame::Message([].into())].map(|it| written(&it));
        // A frame of an unknown kind stands for a keep-alive.
        let is_known = [keep_alive[0], message[0]].contains(&read[0]);
        assert_eq!(written(&frame), if is_known { read } else { &keep_alive });
        start += read.len();
    }
    start > 0
}

fn written(frame: &Frame) -> Vec<u8> {
    let mut bytes = Vec::new();
    block_on(frame.write(&mut bytes)).expect("a frame that was read can be written");
    bytes
}
