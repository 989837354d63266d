//! A list of payments, as a spreadsheet saves it.
//!
//! Oracle: no reference comes twice, and a list gives the same payments with other line ends, and when it is written out plainly.

use std::collections::BTreeSet;

use chain::testing::{account, recipient};
use chain::{Action, Reference};
use primitives::{Bech32Key, text};
use wallet::fuzzing::read_list;

use crate::Outcome;

/// `@` stands for an address, and `&` for an account.
const LISTS: [&str; 9] = [
    "reference,address,amount\n007,@,0.0005 BTC\nb,&,125000000sat",
    "Reference , Address , Amount (BTC)\r\n 007 , @ , 5E-05 \r\n\r\n,,\r\n\"b\",\"@\",\"1.250\"\r\n",
    "sep=;\nreference;address;amount in BTC\n\"#7\";@;0,0005\n\"#8\";@;1,250\n",
    "amount_sat\tnote\taddress\tref\r50,000\t\"two\nlines\"\t@\t=\"007\"\r125,000,000\t\tbitcoin:@?amount=1.25\tb\r",
    "reference;address;amount [sats]\n007;@;50.000\nb;@;125.000.000,00\n",
    "reference|address|amountSat|currency\n007|@|50\u{a0}000|BTC\nb|@|125’000’000.0|BTC\n",
    "reference,address,amount,unit\n007,@,50000,sat\nb,@,125000000,sat\nTotal,,125050000,\n",
    "Payouts, May\n\nreference,address,BTC amount\n007,@,.0005\nreference,address,BTC amount\n# late\nb,@,1.25\nSum:,,1.2505\nThe end\n",
    "Total for May: 1.5 BTC\nreference,address,amount (BTC),usd,note\na-1,@,1,95000,\nSubtotal,,1\na-2,&,0.5,47500,rent\nGrand total 1.5\n",
];

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let address = api::address_of(&recipient(0)).expect("the script has an address");
    let saved = |list: &str| {
        let list = list.replace('@', &address).replace('&', &Bech32Key(account(1).key()).to_string());
        [format!("\u{feff}{list}").encode_utf16().flat_map(u16::to_le_bytes).collect(), list.into_bytes()]
    };
    LISTS.into_iter().flat_map(saved).collect()
}

pub(crate) fn run(input: &[u8]) -> Outcome {
    let text = text::decode_lossy(input);
    let Ok(payments) = read_list(&text) else { return Outcome::Refused };
    let references = BTreeSet::from_iter(payments.iter().map(|(reference, _)| reference.to_string()));
    assert_eq!(references.len(), payments.len());

    let rows = Vec::from_iter(payments.iter().map(cells));
    let plain = |order: [usize; 3]| {
        let header = ["reference", "address", "amount (sat)"].map(String::from);
        String::from_iter(
            [&header].into_iter().chain(&rows).map(|it| order.map(|column| &*it[column]).join(",") + "\n"),
        )
    };
    // A line that begins with one of these is taken for a comment.
    let has_marks = references
        .iter()
        .any(|it| ["#", "//", "/*", "<!--", "--", ";", "%"].iter().any(|mark| it.starts_with(mark)));
    let other_line_ends = text.replace("\r\n", "\n").replace(['\r', '\n'], "\r\n");
    for again in [plain([1, 0, 2]), other_line_ends].into_iter().chain((!has_marks).then(|| plain([0, 1, 2])))
    {
        assert_eq!(read_list(&again).map_err(|it| it.message).as_ref(), Ok(&payments), "{again}");
    }
    Outcome::Taken
}

fn cells((reference, action): &(Reference, Action)) -> [String; 3] {
    let payee = match action {
        Action::Withdraw { script, .. } => api::address_of(script).expect("it was read from an address"),
        Action::Transfer { to, .. } => Bech32Key(*to).to_string(),
        _ => unreachable!("a list holds only payments"),
    };
    let cell = format!("=\"{reference}\"").replace('"', "\"\"");
    [format!("\"{cell}\""), payee, action.amount().0.to_string()]
}
