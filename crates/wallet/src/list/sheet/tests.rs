//! Lists as people and their spreadsheets write them. `@` stands for an address.

use clap::Parser;

use super::{Control, Findings, MAX_ROWS, Options, Row, read};

#[derive(Parser)]
struct Command {
    file: String,
    #[command(flatten)]
    options: Options,
}

/// Each flag is written as `--name=value`.
pub(super) fn options(flags: &str) -> Options {
    let flags = flags.split("--").skip(1).map(|it| format!("--{}", it.trim()));
    Command::parse_from(["pay".into(), "list.csv".into()].into_iter().chain(flags)).options
}

fn sheet(file: &str, flags: &str) -> Result<(Vec<Row>, Findings), String> {
    let file = file.replace('@', "bcrt1qzyg3zyg3zyg3zyg3zyg3zyg3zyg3zyg3lgth6c");
    read(&file, &options(flags)).map_err(|it| it.message)
}

#[track_caller]
fn assert_amounts(file: &str, flags: &str, amounts: &[u64]) {
    let paid = sheet(file, flags).map(|(rows, _)| Vec::from_iter(rows.iter().map(|it| it.action.amount().0)));
    assert_eq!(paid, Ok(amounts.into()), "{file}");
}

/// Fails unless the list is refused for that line alone, and for that cause.
#[track_caller]
fn assert_refused(file: &str, flags: &str, line: u64, cause: &str) {
    let refusal = sheet(file, flags).expect_err(file);
    let is_named = refusal.lines().all(|it| it.starts_with(&format!("line {line}: ")));
    assert!(is_named && refusal.contains(cause), "{file}: {refusal}");
}

#[test]
fn every_usual_form_of_a_list_gives_the_same_payments() {
    for file in [
        "reference,address,amount\n007,@,0.0005 BTC\nb,@,125000000sat",
        "Reference , Address , Amount (BTC)\r\n 007 , @ , 0.0005 \r\n\r\n,,\r\n\"b\",\"@\" ,\"1.250\"\r\n",
        "sep=;\nreference;address;amount in BTC\n007;@;0,0005\nb;@;1,250\n",
        "amount_sat\tnote\taddress\tref\r50,000\t\"two\nlines\"\t@\t=\"007\"\r125,000,000\t\tbitcoin:@?amount=1.25\tb\rSent by Al\r",
        "reference;address;amount [sats]\n007;@;50.000\nb;@;125.000.000,00\n",
        "reference;address;amount (sat)\n007;@;50,000\nb;@;12,50,00,000\n",
        "reference|address|amountSat|currency\n007|@|50 000|BTC\nb|@|125000000.0|BTC\n",
        "reference,address,amount,unit,\n007,@,50000,sat,\nb,@,1.25,BTC,\n",
        "reference,address,amount,unit\n007,@,50000,sat\nb,@,125000000,sat\nTotal,,125050000,\n",
        "REFERENCE,ADDRESS,AMOUNT （BTC）,Customer Name,Remarks\n007,@,0.0005,Al\nb,@,1.25,\"Bo \"\"B\"\"\",5\" disk,\n",
        ",reference,address,amount (BTC),Amount (USD)\n0,007,@,0.0005,45.00\n1,b,@,1.25,\"112,500.00\"\n",
        "Payouts, January\n\nreference,address,BTC amount\n007,@,.0005\nreference,address,BTC amount\n# late, by hand\nb,@,1.25\nTotal,,1.2505\nExported on Friday\n2027-01-08\n",
    ] {
        let (rows, _) = sheet(file, "").expect(file);
        let paid = Vec::from_iter(rows.iter().map(|it| (it.reference.to_string(), it.action.amount().0)));
        assert_eq!(paid, [("007".into(), 50_000), ("b".into(), 125_000_000)], "{file}");
    }
}

#[test]
fn columns_can_be_named_on_the_command_line() {
    let file = "Order ID,Wallet Address,Amount BTC,Status\n1017,@,0.5,open";
    let names = "--reference-column=order id --address-column=Wallet Address";
    assert_refused(file, "", 1, "--reference-column");
    assert_refused(
        file,
        names,
        1,
        "`Status`; if it has no bearing on what is paid, name it with --ignore-column",
    );
    assert_refused(file, &format!("{names} --ignore-column=state"), 1, "no column `state`");
    assert_amounts(file, &format!("{names} --ignore-column=status"), &[50_000_000]);

    let file = "Beleg;Konto;Betrag;amount\nb-1;@;0,5;7";
    let names = "--reference-column=Beleg --address-column=Konto --amount-column=Betrag";
    assert_refused(file, names, 1, "`amount`");
    assert_refused(file, &format!("{names} --ignore-column=amount"), 2, "--unit");
    assert_amounts(file, &format!("{names} --ignore-column=amount --unit=btc"), &[50_000_000]);
    assert_refused(
        "reference,address,Amount (USD)\na,@,5",
        "--amount-column=Amount (USD) --unit=btc",
        1,
        "another unit",
    );
    assert_refused("reference,address,amount (sat)\na,@,5", "--unit=btc", 1, "another unit");
}

#[test]
fn a_column_that_may_bear_on_the_payment_is_not_ignored() {
    for heading in ["status", "fee", "network", "amount_out", "Out (BTC)", "paid"] {
        assert_refused(
            &format!("reference,address,amount in BTC,{heading}\na,@,1,x"),
            "",
            1,
            "--ignore-column",
        );
    }
    assert_refused(
        "reference,address,amount_in,amount_out\na,@,5 BTC,0.5 BTC",
        "",
        1,
        "no column gives the amount",
    );
}

#[test]
fn a_row_in_another_currency_is_not_paid_in_btc() {
    for heading in ["currency", "Currency Code", "Payout currency", "ccy", "token", "Asset Type", "note"] {
        let list = |name| format!("reference,address,amount (BTC),{heading}\na,@,0.05,BTC\nb,@,20.00,{name}");
        for name in ["USD", "sat"] {
            assert_refused(&list(name), "--total=20.05btc", 3, "another unit");
        }
        assert_amounts(&list("btc"), "", &[5_000_000, 2_000_000_000]);
    }
    assert_refused("reference,address,amount,currency,denomination\na,@,0.5,BTC,mBTC", "", 2, "another unit");
}

#[test]
fn a_title_may_name_the_account_and_a_person_may_be_called_like_a_currency() {
    let account = primitives::Bech32Key(chain::testing::account(0).key());
    let list = "reference,address,amount (BTC),first name\na,@,0.5,Aud";
    for title in [format!("Payouts of May 2027 from {account}"), format!("Account,{account}")] {
        assert_amounts(&format!("{title}\n{list}"), "", &[50_000_000]);
    }
    assert_refused(&format!("b,{account},0.5,Bo\n{list}"), "", 1, "above the header");
}

#[test]
fn a_small_amount_may_have_an_exponent() {
    for (cell, sats) in [
        ("5E-05", 5_000),
        ("5.0E-4", 50_000),
        ("1.2345E-04", 12_345),
        ("1.23E-5", 1_230),
        ("1.23e-05", 1_230),
        ("1.234E-05", 1_234),
        ("\"5,46E-06\"", 546),
    ] {
        assert_amounts(&format!("reference,address,amount_btc\na,@,{cell}"), "", &[sats]);
    }
}

#[test]
fn a_row_that_could_be_misread_is_named_by_its_line() {
    for (unit, row, cause) in [
        ("", "b,@,5", "give the unit"),
        ("(BTC)", "b,@,5000 sat", "another unit"),
        ("(BTC)", "b,@,5 ETH", "not a number"),
        ("(BTC)", "b,@,\"1,500\"", "ambiguous"),
        ("(sat)", "b,@,500.000", "ambiguous"),
        ("(BTC)", "b,@,1,5", "more cells"),
        ("(sat),note", "b,@,750,000", "may have cut `750,000`"),
        ("(sat)", "b,@,1.23457E+08", "rounded"),
        ("(BTC)", "b,@,1.23E-05", "rounded"),
        ("(BTC)", "b,@,5.00E-04", "rounded"),
        ("(BTC)", "b,@,0.30000000000000004", "precis"),
        ("(BTC)", "b,@,0.25 12", "without gaps"),
        ("(sat)", "b,@,\"1,2,50,000\"", "groups of three"),
        ("(BTC)", "b,@,-1", "not a number"),
        ("(BTC)", "b,@,(1)", "`(1)`"),
        ("(BTC)", "b,@,NaN", "not a number"),
        ("(sat)", "b,@,1\u{fffd}000", "UTF-8"),
        ("(sat)", "b,@,5", "too little"),
        ("(BTC)", "b,@", "amount is missing"),
        ("(BTC)", "b-2", "address is missing"),
        ("(BTC)", "b @q 1", "separate the cells as the header does"),
        ("(BTC)", "\"b,@,1\"", "separate the cells as the header does"),
        ("(BTC)", "Approved,,J. Smith", "delete the line"),
        ("(BTC)", ",@,1", "reference is empty"),
        ("(BTC)", "a,@,1", "also on line 2"),
        ("(BTC)", "b,@q,1", "a character is wrong"),
        ("(BTC)", "b,bitcoin:@?amount=2,1", "the link asks for 2 BTC"),
        ("(BTC)", "Total,,3", "add up to"),
        ("(BTC)", ",,$", "must be a total"),
        ("(BTC)", "reference,address,amount (sat)", "differs"),
    ] {
        let first = if unit.is_empty() { "1000sat" } else { "1000" };
        assert_refused(
            &format!("reference,address,amount {unit}\r\na,@,{first}\r\n\r\n{row}\r\n"),
            "",
            4,
            cause,
        );
    }
}

#[test]
fn a_file_that_cannot_be_read_as_a_whole_says_why() {
    for (file, cause) in [
        ("\n", "empty"),
        ("a,@,1btc", "no header"),
        ("reference,address,amount\n", "no payments"),
        ("id,address,amount\na,@,1btc", "no column gives the reference"),
        ("reference,address,amount (mBTC)\na,@,1", "no column gives the amount"),
        ("reference,address,amount ($)\na,@,1btc", "no column gives the amount"),
        ("reference,address,amount (BTC),amount (sat)\na,@,1,1000", "two columns"),
        ("a,@,1btc\nreference,address,amount\nb,@,1btc", "above the header"),
        (&format!("reference,address,amount\n{}", "a1,b,c\n".repeat(MAX_ROWS + 1)), "at most 100000 rows"),
        (
            &format!("reference,address,amount\n{}a,@,1btc", "text\n".repeat(3 * MAX_ROWS)),
            "at most 100000 rows",
        ),
    ] {
        let refusal = sheet(file, "").expect_err(cause);
        assert!(refusal.contains(cause), "{file:.80}: {refusal}");
    }
}

#[test]
fn every_faulty_line_is_named() {
    let rows = String::from_iter((0..30).map(|it| format!("order-{it},@,5\n")));
    let refusal = sheet(&format!("reference,address,amount (sat)\n{rows}"), "").unwrap_err();
    assert!((2..32).all(|line| refusal.contains(&format!("line {line}: 5 sat is too little"))), "{refusal}");
}

#[test]
fn only_another_row_or_a_flag_settles_the_decimal_mark() {
    let list = |unit, rows| format!("reference;address;amount ({unit})\n{rows}");
    let doubtful = "a;@;1,500\nb;@;2,250\nTotal;;3,750";
    for (unit, total) in [("BTC", "--total=3.75btc"), ("sat", "--total=3750sat")] {
        assert_eq!(sheet(&list(unit, doubtful), total).unwrap_err().matches("--decimal-mark").count(), 2);
    }
    assert_amounts(&list("BTC", doubtful), "--decimal-mark=comma", &[150_000_000, 225_000_000]);
    assert_amounts(&list("sat", doubtful), "--decimal-mark=point", &[1_500, 2_250]);
    assert_amounts(&list("BTC", "a;@;1,500\nb;@;0,5"), "", &[150_000_000, 50_000_000]);
    assert_refused(&list("BTC", "a;@;1,500\nb;@;0.5"), "", 2, "ambiguous");
    assert_refused(&list("BTC", "a;@;1.500"), "", 2, "ambiguous");
    assert_refused(&list("BTC", "a;@;0.5"), "--decimal-mark=comma", 2, "another decimal mark");
}

#[test]
fn a_fraction_of_a_satoshi_is_not_taken_for_thousands() {
    for rows in ["a,@,25000.0\nb,@,812.375", "a,@,25000\nb,@,812.375", "a,@,25000\nb,@,\"812,375\""] {
        assert_refused(
            &format!("reference,address,amount (sat)\n{rows}"),
            "--total=837375sat",
            3,
            "ambiguous",
        );
    }
}

/// Not even a total that agrees with the slip makes it pay.
#[test]
fn a_row_that_lacks_a_cell_does_not_pay_its_dollar_column() {
    for (rest, rows, line, cause) in [
        ("usd", "b,@,45.00", 2, "3 cells"),
        ("usd", "b,@,45.00,", 2, "no figure under `usd`"),
        ("usd,note", "b,@,45.00,rent,", 2, "no figure under `usd`"),
        ("usd", "b,@,45.00\nSubtotal,,,45.00", 2, "3 cells"),
        ("usd,note", "a,@,0.001,90.00,rent\nb,@,44.999,rent", 3, "4 cells"),
    ] {
        assert_refused(
            &format!("reference,address,amount (BTC),{rest}\n{rows}"),
            "--total=45btc",
            line,
            cause,
        );
    }
    assert_refused(
        "reference,address,amount (BTC),price\nb,@,45",
        "--ignore-column=price --total=45btc",
        2,
        "3 cells",
    );
}

/// A spreadsheet pads every row, and its formula adds up whatever has moved into the column.
#[test]
fn the_files_own_total_does_not_vouch_for_a_row_whose_cells_may_have_moved() {
    for (rest, rows, sum) in [
        ("amount (BTC),customer id", "a,@,0.5,17\nb,@,18,", "18.5"),
        ("amount (BTC),usd,customer id", "a,@,0.5,900,17\nb,@,45,18,", "45.5"),
        ("id,amount (BTC),note", "a,@,17,0.5,rent\nb,@,,18,0.25", "18.5"),
        ("amount (BTC),note", "a,@,0.5,\nb,@,1,25", "1.5"),
        ("amount (BTC)", "rent,@,1\ngas,0.5,", "1"),
    ] {
        let gap = if rest.starts_with("id") { "," } else { "" };
        let file = format!("reference,address,{rest}\n{rows}\nTotal,,{gap}{sum},");
        assert_eq!(sheet(&file, "").unwrap().1.control, None, "{file}");
        let given = sheet(&file, &format!("--total={sum}btc"));
        assert_eq!(given.unwrap().1.control, Some(Control::CommandLine), "{file}");
    }
    for file in [
        "reference,address,amount (BTC),id,note,memo\na,@,1.5,17,,5\nb,@,2,18,rent,\nTotal,,3.5",
        "address,amount (BTC),reference\n@,1.5,3f2a77\n@,2,104233\nTotal,3.5,",
        "reference,address,amount (BTC)\n05.01.2027,,\na,@,3.5\nTotal,,3.5\nRows,1,",
    ] {
        assert_eq!(sheet(file, "").unwrap().1.control, Some(Control::Line(4)), "{file}");
    }
}

#[test]
fn the_files_own_total_counts_if_no_cell_can_have_moved_unnoticed() {
    for file in [
        "reference,address,amount (BTC),note\na,@,0.5,1017\nb,@,0.25,rent\nTotal,,0.75,",
        "reference;address;amount (sat);note;\na;@;50000;1017;\nb;@;25000;rent;\nTotal;;75000;;",
        "address,amount (BTC),reference,\n@,1.5,3f2a77,\n@,2,104233,\nTotal,3.5,,",
        "reference,address,amount (BTC),usd\na,@,0.5,900\nRate,,,1800\nTotal,,0.5,900",
    ] {
        assert_eq!(sheet(file, "").unwrap().1.control, Some(Control::Line(4)), "{file}");
    }
    for file in [
        "reference;address;amount (BTC);note\na;@;0,5;rent\nb;@;1;25\nTotal;;1,5;",
        "reference;address;amount (sat);note\na;@;5000;rent\nb;@;750;000\nTotal;;5750;",
        "reference,address,amount (BTC),note,\na,@,0.5,1017,\nb,@,1018,,\nTotal,,1018.5,,",
    ] {
        assert_eq!(sheet(file, "").unwrap().1.control, None, "{file}");
    }
}

#[test]
fn separators_at_the_end_of_a_line_do_not_matter_if_the_last_column_must_be_filled() {
    for (header, row) in [("", ","), (",", ""), (",", ",,")] {
        let list = |cells| format!("name,reference,address,amount (BTC){header}\n{cells}{row}");
        assert_amounts(&list("Al,a,@,1"), "", &[100_000_000]);
        for moved in ["a,@,1", "Al,@,1", "Al,a,@,1,5", "Smith,Al,a,@,1"] {
            assert!(sheet(&list(moved), "--total=1btc").is_err(), "{moved}");
        }
    }
}

#[test]
fn the_files_own_total_does_not_vouch_for_amounts_that_a_spreadsheet_has_misread() {
    let control = |unit, [a, b, sum]: [&str; 3]| {
        let file = format!("reference;address;amount ({unit})\na-1;@;{a}\na-2;@;{b}\nTotal;;{sum}");
        sheet(&file, "").unwrap().1.control
    };
    // LibreOffice made the first of 0.005, 0.012 and 0.017, with German settings.
    assert_eq!(control("BTC", ["5", "12", "17"]), None);
    assert_eq!(control("BTC", ["5,0000", "12,0000", "17,0000"]), None);
    assert_eq!(control("sat", ["750", "600", "1350"]), None);
    assert_eq!(control("BTC", ["5", "0,5", "5,5"]), Some(Control::Line(4)));
    assert_eq!(control("BTC", ["5 BTC", "12 BTC", "17 BTC"]), Some(Control::Line(4)));
    assert_eq!(control("sat", ["750", "1000", "1750"]), Some(Control::Line(4)));
}

/// The file is the same, byte for byte, as a sound one.
#[test]
fn amounts_that_a_format_has_rounded_with_their_sum_are_given_away_only_by_the_payers_own_total() {
    // LibreOffice made this of 0.0512, 0.0213 and their sum, in a column that shows two decimals.
    let file = "reference,address,amount (BTC)\na-1,@,0.05\na-2,@,0.02\nTotal,,0.07";
    assert_amounts(file, "", &[5_000_000, 2_000_000]);
    assert!(sheet(file, "--total=0.0725btc").unwrap_err().contains("add up to 0.07 BTC"));
}

#[test]
fn the_sign_for_bitcoin_may_stand_beside_an_amount_but_gives_no_unit() {
    assert_amounts(
        "reference;address;amount (BTC)\na;@;₿0,5\nb;@;0,25 ₿\nTotal;;₿ 0,75",
        "",
        &[50_000_000, 25_000_000],
    );
    assert_refused("reference,address,amount\na,@,₿5000", "", 2, "give the unit");
}

#[test]
fn a_list_that_is_cut_short_after_a_subtotal_has_no_control_total() {
    for label in ["Subtotal", "Sub-total", "Zwischensumme"] {
        let file = format!("reference,address,amount (BTC)\na-1,@,1.5\na-2,@,2\n{label},,3.5");
        assert_eq!(sheet(&file, "").unwrap().1.control, None, "{label}");
    }
}

#[test]
fn rows_inside_a_comment_of_several_lines_are_not_paid() {
    for (opening, closing) in [("/* on hold", "until Monday */"), ("<!--", "-->")] {
        let file = format!("reference,address,amount (BTC)\na,@,1\n{opening}\nb,@,2\n{closing}\nTotal,,3");
        assert_refused(&file, "", 3, "commented out");
    }
    assert_amounts("reference,address,amount (BTC)\n/* checked */\na,@,1", "", &[100_000_000]);
}

#[test]
fn a_row_whose_reference_may_have_moved_is_refused_although_the_total_is_right() {
    for (header, row) in [
        ("address,amount (BTC),reference,name", "@,1,Bo"),
        ("address,amount (BTC),name,reference,note", "@,1,a-2,rent"),
        ("address,amount (BTC),name,reference,note", "@,1,Smith,John,a-2,"),
    ] {
        assert_refused(&format!("{header}\n{row}"), "--total=1btc", 2, "may have moved");
    }
}

#[test]
fn a_reference_beside_an_empty_cell_is_in_doubt_unless_only_references_have_its_pattern() {
    let uuid = |it: char| "#2345678-1234-4123-a123-12345678901e".replace('#', &it.to_string());
    for (rest, rows, lines) in [
        ("reference,name", "order-1,Bob\n@,1,Alice,", &[3][..]),
        ("reference,name", "1017,702\n@,1,703,", &[3]),
        ("reference,name", "1017,Bob\n@,1,1018,", &[3]),
        ("reference,name", "order-1,order-91\n@,1,order-92,", &[3]),
        ("reference,name", "client-1,\n@,1,client-2,", &[2, 3]),
        ("id,reference,note", "702,1017,rent\n@,1,,703,1018", &[3]),
        ("reference,name", "order-1,Bob\n@,1,order-20,", &[]),
        ("reference,name", &format!("{},Bob\n@,1,{},", uuid('a'), uuid('7')), &[]),
        ("reference,name", "1017,702\n@,1,1018,703", &[]),
        ("name,reference", "Bob,1017\n@,1,,1018", &[]),
    ] {
        let file = format!("address,amount (BTC),{rest}\n@,1,{rows}");
        assert_eq!(Vec::from_iter(sheet(&file, "--total=2btc").unwrap().1.moved), lines, "{file}");
    }
}

/// The second row has lost its reference, 1018.
#[test]
fn a_deleted_reference_that_stood_before_the_address_or_the_amount_is_noticed() {
    for file in [
        "reference,address,amount (BTC),customer\n1017,@,1,702\n@,1,703,",
        "address,reference,amount (BTC),customer\n@,1017,1,702\n@,1,703,",
        "amount (BTC),reference,address,customer\n1,1017,@,702\n1,@,703,",
    ] {
        assert!(sheet(file, "--total=2btc").is_err(), "{file}");
    }
}

#[test]
fn neither_a_flag_nor_another_column_overrules_the_unit_in_the_heading_of_the_amounts() {
    let read = |heading: &str, flags: &str| {
        (
            format!("reference,address,{heading},Coin\na,@,2.5,BTC"),
            format!("--amount-column={heading} {flags}"),
        )
    };
    for heading in [
        "Amount (mBTC)",
        "mBTC",
        "amount_msat",
        "amountmBTC",
        "Amount µBTC",
        "Amount in bits",
        "Amount (SEK)",
        "amount_sek",
        "Betrag in Franken",
        "Amount (k BTC)",
        "BTC x1000",
        "BTC millions",
        "Amount ₹",
        "Amount [points]",
        "Amount Ft",
        "Amount zł",
        "Amount 1e-3",
        "BTC 1e-3",
        "BTC 10^3",
        "BTC x10",
        "BTC x .001",
        "BTC/10",
        "BTC E-8",
        "10k sats",
        "Amount1000 (sat)",
        "0.001 BTC",
        "Betrag Kč",
        "Сумма руб",
        "金额元",
        "Forint",
    ] {
        for (file, flags) in [read(heading, ""), read(heading, "--unit=btc")] {
            assert_refused(&file, &flags, 1, "another unit");
        }
    }
    for heading in ["Payout", "Net pay", "Betrag in BTC", "Amount (net)", "Total (in BTC)", "Сумма"] {
        let (file, flags) = read(heading, "");
        assert_amounts(&file, &flags, &[250_000_000]);
    }
}

#[test]
fn a_heading_that_the_wallet_does_not_know_is_paid_if_it_or_each_cell_names_the_unit() {
    let read = |heading: &str, cell: &str| {
        (format!("reference,address,{heading}\na,@,{cell}"), format!("--amount-column={heading}"))
    };
    for (file, flags) in [
        read("Zu zahlen (BTC)", "2.5"),
        read("Zu zahlen", "2.5 BTC"),
        read("Q1 payout (BTC)", "2.5"),
        read("Amount 2027 (BTC)", "2.5"),
        read("Amount1 (sat)", "250000000"),
        read("Week 12", "2.5 BTC"),
    ] {
        assert_amounts(&file, &flags, &[250_000_000]);
    }
    let (file, flags) = read("Zu zahlen", "2.5");
    assert_refused(&file, &format!("{flags} --unit=btc"), 1, "put its unit into its heading");
}

#[test]
fn a_row_that_says_btc_is_paid_in_sat_only_if_the_headings_make_that_its_currency() {
    assert_refused("reference,address,amount,currency\na,@,2000,BTC", "--unit=sat", 2, "another unit");
    assert_refused("reference,address,amount (sat),unit\na,@,2000,BTC", "", 2, "another unit");
    assert_amounts("reference,address,amount (sat),currency\na,@,2000,BTC", "", &[2_000]);
}

#[test]
fn zeros_beyond_the_last_place_of_a_unit_mean_nothing() {
    assert_amounts("reference,address,amount (BTC)\na,@,0.0500000000", "", &[5_000_000]);
    assert_amounts("reference;address;amount (sat)\na;@;50000,0000\nb;@;60000,000", "", &[50_000, 60_000]);
    assert_refused("reference,address,amount (BTC)\na,@,0.0500000010", "", 2, "precis");
}

#[test]
fn a_last_row_that_has_lost_its_address_is_not_taken_for_the_total_although_its_reference_is_a_word() {
    let file = "reference,address,amount (BTC)\na-1,@,0.25\na-2,@,0.25\nwages,,0.5";
    let findings = sheet(file, "").unwrap().1;
    assert_eq!(findings.control, None);
    assert!(findings.doubt.unwrap().starts_with("line 4 may be a payment"));
    assert!(sheet(file, "--total=1btc").unwrap_err().contains("add up to 0.5 BTC"));
    // The word may also be the label of a sum.
    assert_amounts(file, "--total=0.5btc", &[25_000_000; 2]);
    assert_eq!(sheet(&format!("{file}\nTotal,,0.5"), "").unwrap().1.control, Some(Control::Line(5)));
}

#[test]
fn an_amount_that_a_comma_may_have_cut_needs_a_total_that_it_cannot_have_cut() {
    let list = |end| format!("reference,address,amount (BTC),customer id\na,@,1.0,50\nb,@,1,25\n{end}");
    for end in ["", "Total: 2", "Total,,2,75"] {
        assert_refused(&list(end), "", 3, "may have cut `1,25`");
        assert_amounts(&list(end), "--total=2btc", &[100_000_000; 2]);
        assert!(sheet(&list(end), "--total=2.25btc").unwrap_err().contains("add up to 2 BTC"));
    }
    assert_amounts(&list("Total,,2.5").replace("1.0", "1.5"), "", &[150_000_000, 100_000_000]);
}

#[test]
fn a_line_with_an_amount_and_no_address_is_a_total_whatever_its_words() {
    for label in ["", "Total", "Razem", "Итого", "All of January", "Check:"] {
        let list = |sum| format!("reference,address,amount (BTC)\na-1,@,0.5\na-2,@,0.25\n{label},,{sum}");
        assert_eq!(sheet(&list("0.75"), "").unwrap().1.control, Some(Control::Line(4)), "{label}");
        assert_refused(&list("0.7"), "--total=0.75btc", 4, "add up to 0.75 BTC");
    }
}

#[test]
fn a_payment_that_has_lost_its_address_does_not_pass_for_a_total() {
    for rows in [
        "a-1,@,0.25\na-2,@,0.25\na-3,,0.5",
        "a-1,@,0.25\na-2,@,0.25\n007,,0.5",
        "rent,@,0.25\ngas,@,0.25\nwages,,0.5",
        "\na-1,@,0.5\nwages,,0.5",
    ] {
        assert_refused(&format!("reference,address,amount (BTC)\n{rows}"), "", 4, "address is missing");
    }
}

#[test]
fn only_the_sum_of_every_payment_is_a_control_total() {
    let list = |end| format!("reference,address,amount (BTC)\na,@,50\nSubtotal,,50\nb,@,1.25\n{end}");
    let control = |end, flags| sheet(&list(end), flags).map(|it| it.1.control);
    assert_eq!(control("Subtotal,,1.25\nGrand total,,51.25", ""), Ok(Some(Control::Line(6))));
    assert_eq!(control("Total,,1.25", ""), Ok(None));
    assert_eq!(control("", "--total=51.25btc"), Ok(Some(Control::CommandLine)));
    assert_refused(&list(""), "", 4, "below the last total, on line 3");
    assert_refused(&list("Grand total,,1.25"), "--total=51.25btc", 5, "add up to 51.25 BTC");
    assert!(control("Total,,51.25", "--total=1.25btc").unwrap_err().starts_with("--total is 1.25 BTC"));
}

#[test]
fn rows_below_the_grand_total_are_not_paid() {
    let file = "reference,address,amount (BTC)\na-1,@,0.75\nGrand total,,0.75\n\nOn hold,,\na-2,@,5";
    for flags in ["", "--total=5.75btc"] {
        assert_refused(file, flags, 3, "add up to 5.75 BTC");
    }
}

#[test]
fn a_total_must_be_right_wherever_it_stands() {
    const ROWS: &str = "reference,address,amount (BTC)\na,@,0.25\nb,@,12.5";
    for line in [
        "Total,#",
        "Total for January #",
        "Total for January 2027 #",
        "Total for January,,#",
        "Total for January: # BTC",
        "Total:#",
        "Total BTC #",
        "Total # BTC in 2 payments",
        "Total (excl. fees): #",
        "Control total,,#",
    ] {
        for (file, place) in [(format!("{ROWS}\n{line}"), 4), (format!("{line}\n{ROWS}"), 1)] {
            for wrong in ["1.5", "15"] {
                assert_refused(&file.replace('#', wrong), "--total=12.75btc", place, "add up to 12.75 BTC");
            }
            assert_eq!(
                sheet(&file.replace('#', "12.75"), "").unwrap().1.control,
                Some(Control::Line(place)),
                "{file}"
            );
        }
    }
}

#[test]
fn text_is_shown_and_ignored_and_vouches_for_nothing() {
    for line in [
        "Total amount,,,30000.00",
        "Total: 1 payment",
        "Total payments: 1",
        "Totals for May 2027",
        "Total 31.01.2027",
        "Total as of 2027-01-31 10:30",
        "Total in USD: 30000.00",
        "Total ($),30000.00",
        "Total fees: 0.001",
        "\"Big\" payouts",
    ] {
        let file = format!("{line}\nreference,address,amount (BTC),usd\na,@,0.5,30000.00\n{line}");
        let Findings { control, ignored_columns, ignored_lines, .. } = sheet(&file, "").expect(line).1;
        assert_eq!((control, ignored_columns), (None, vec!["`usd`".into()]));
        assert_eq!(ignored_lines, [1, 4].map(|it| (it, format!("`{line}`"))));
    }
}

#[test]
fn a_quotation_mark_that_is_not_closed_swallows_no_row() {
    for rows in ["a,\"Bob,@,0.2\nb,\"Carol\",@,3", "a,\"Bob,@q,0.2\nb,\"Carol,@,3", "a,\",@,0.2\nb,\",@,3"] {
        assert_refused(
            &format!("reference,name,address,amount (BTC)\n{rows}"),
            "--total=3btc",
            2,
            "not closed",
        );
    }
    for rest in ["\"\nb,@,2,\"", "\"rent\nb,x,2,\"rent", "\"rent\nTotal,,9,\n"] {
        assert_refused(
            &format!("reference,address,amount (BTC),note\na,@,1,{rest}"),
            "--total=1btc",
            2,
            "not closed",
        );
    }
    assert_refused("address|amount (BTC)|reference|name\n@|1|\"a|Al", "", 2, "not closed");
    assert_refused("reference,address,amount (BTC)\na,@,\"1\"5", "", 2, "not closed");
    assert_refused("reference,address,amount (BTC),\"note\na,@q,1,\"x\"\nb,@,1,", "", 1, "not closed");
}

#[test]
fn a_row_that_is_commented_out_is_not_paid() {
    for row in
        ["#bob,b,@,1", "# bob,b,@,1", "//bob,b,@,1", "#,b,@,1", "-- ,b,@,1", "#17,b,@,1", "\"#bob\",b,@,1"]
    {
        assert_refused(
            &format!("name,reference,address,amount (BTC)\nal,a,@,1\n{row}"),
            "--total=2btc",
            3,
            "commented out",
        );
    }
    assert_refused("reference,address,amount (BTC)\n#order-1,@,1", "--exact-references", 2, "commented out");
    assert_amounts("id,reference,address,amount (sat)\n\"#1001\",a,@,1000", "", &[1_000]);
}
