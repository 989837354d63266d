//! Lists as people and their spreadsheets write them. `@` stands for an address.

use super::sheet::{MAX_ROWS, read};

fn paid(file: &str) -> Result<Vec<(String, u64)>, String> {
    let rows =
        read(&file.replace('@', "bcrt1qzyg3zyg3zyg3zyg3zyg3zyg3zyg3zyg3lgth6c")).map_err(|it| it.message)?;
    Ok(rows.into_iter().map(|it| (it.reference.to_string(), it.action.amount().0)).collect())
}

#[test]
fn every_usual_form_of_a_list_gives_the_same_payments() {
    for file in [
        "reference,address,amount\n007,@,0.0005 BTC\nb,@,125000000sat",
        "Reference , Address , Amount (BTC)\r\n 007 , @ , 0.0005 \r\n\r\n,,\r\n\"b\",\"@\",\"1.250\"\r\n",
        "sep=;\nreference;address;amount in BTC\n007;@;0,0005\nb;@;1,250\n",
        "amount_sat\tnote\taddress\tref\r50,000\t\"two\nlines\"\t@\t=\"007\"\r125,000,000\t\tbitcoin:@?amount=1.25\tb\r",
        "reference;address;amount [sats]\n007;@;50.000\nb;@;125.000.000,00\n",
        "reference|address|amountSat|currency\n007|@|50 000|BTC\nb|@|125000000.0|BTC\n",
        "reference,address,amount,unit,\n007,@,50000,sat,\nb,@,1.25,BTC,\n",
        "reference,address,amount,unit\n007,@,50000,sat\nb,@,125000000,sat\nTotal,,125050000,\n",
        "Payouts, January\n\nreference,address,BTC amount\n007,@,.0005\nreference,address,BTC amount\n# late, by hand\nb,@,1.25\nTotal,,1.2505\nExported on Friday\n",
    ] {
        assert_eq!(paid(file), Ok(vec![("007".into(), 50_000), ("b".into(), 125_000_000)]), "{file}");
    }
}

#[test]
fn a_small_amount_may_have_an_exponent() {
    for (cell, sats) in [("5E-05", 5_000), ("1.23e-05", 1_230), ("1.234E-05", 1_234), ("\"5,46E-06\"", 546)] {
        assert_eq!(paid(&format!("reference,address,amount_btc\na,@,{cell}")), Ok(vec![("a".into(), sats)]));
    }
}

#[test]
fn a_row_that_could_be_misread_is_named_by_its_line() {
    for (unit, row, cause) in [
        ("", "b,@,5", "give the unit"),
        ("(BTC)", "b,@,5000 sat", "another unit"),
        ("(BTC)", "b,@,5 ETH", "give the unit"),
        ("(BTC)", "b,@,\"1,500\"", "ambiguous"),
        ("(sat)", "b,@,500.000", "ambiguous"),
        ("(BTC)", "b,@,1,5", "more cells"),
        ("(sat),note", "b,@,500,000,", "more cells"),
        ("(sat)", "b,@,1.23457E+08", "rounded"),
        ("(BTC)", "b,@,0.30000000000000004", "precis"),
        ("(BTC)", "b,@,-1", "less than"),
        ("(BTC)", "b,@,(1)", "`(1)`"),
        ("(sat)", "b,@,5", "too little"),
        ("(BTC)", "b,@", "amount is missing"),
        ("(BTC)", "b", "amount is missing"),
        ("(BTC)", "b @q 1", "amount is missing"),
        ("(BTC)", ",@,1", "reference is empty"),
        ("(BTC)", "a,@,1", "also on line 2"),
        ("(BTC)", "1.23457E+11,@,1", "as a number"),
        ("(BTC)", "1.001,@,1", "as a number"),
        ("(BTC)", "NaN,@,1", "missing value"),
        ("(BTC)", "b,@,NaN", "not a number"),
        ("(BTC)", "b,@,1.23E-05", "rounded"),
        ("(BTC)", "1001.0,@,1", "as a number"),
        ("(BTC)", "\"1,001\",@,1", "as a number"),
        ("(BTC)", "'007,@,1", "mark for text"),
        ("(BTC)", "#REF!,@,1", "error"),
        ("(BTC)", "#b,@,1", "commented out"),
        ("(BTC)", "b,@q,1", "a character is wrong"),
        ("(BTC)", "b,bitcoin:@?amount=2,1", "the link asks for 2 BTC"),
        ("(BTC),note", "b,@,1,\"5 inch\nc,@,1,", "not closed"),
        ("(BTC),asset", "b,@,1,ETH", "not BTC or sat"),
        ("(BTC)", "Total,,3", "add up to"),
        ("(BTC)", "reference,address,amount (sat)", "differs"),
    ] {
        let first = if unit.is_empty() { "1000sat" } else { "1000" };
        let refusal =
            paid(&format!("reference,address,amount {unit}\r\na,@,{first}\r\n\r\n{row}\r\n")).expect_err(row);
        assert!(refusal.starts_with("line 4: ") && refusal.contains(cause), "{row}: {refusal}");
    }
}

#[test]
fn a_file_that_cannot_be_read_as_a_whole_says_why() {
    for (file, cause) in [
        ("\n", "empty"),
        ("a,@,1btc", "no header"),
        ("reference,address,amount\n", "no payments"),
        ("id,address,amount\na,@,1btc", "no column is named `reference`"),
        ("reference,address,amount (mBTC)\na,@,1", "no column is named `amount`"),
        ("reference,address,amount ($)\na,@,1btc", "no column is named `amount`"),
        ("reference,address,amount (BTC),amount (sat)\na,@,1,1000", "two columns"),
        ("a,@,1btc\nreference,address,amount\nb,@,1btc", "above the header"),
        ("reference;address;amount (BTC)\na;@;1.500", "ambiguous"),
        ("reference\taddress\tamount (BTC)\na\t@\t1.500\nb\t@\t0,5", "ambiguous"),
        ("reference\taddress\tamount (BTC)\na\t@\t1,500\nb\t@\t0.5", "ambiguous"),
        (&format!("reference,address,amount\n{}", "a,b,c\n".repeat(MAX_ROWS + 1)), "at most 100000 rows"),
    ] {
        let refusal = paid(file).expect_err(cause);
        assert!(refusal.contains(cause), "{file:.80}: {refusal}");
    }
}
