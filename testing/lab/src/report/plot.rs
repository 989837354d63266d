//! Plots over the time of a run, as inline SVG, with the faults and recycles marked.

use std::fmt::{self, Write};

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 250.0;
const LEFT: f64 = 56.0;
const RIGHT: f64 = WIDTH - 12.0;
const TOP: f64 = 26.0;
const BOTTOM: f64 = HEIGHT - 26.0;

/// What every plot of one run shares. Times are hours of chain time.
pub(super) struct Backdrop {
    pub(super) hours: f64,
    /// From taking office to the last sweep, with a label.
    pub(super) recycles: Vec<(f64, f64, String)>,
    pub(super) faults: Vec<(f64, String)>,
}

/// How a series is drawn.
#[derive(Clone, Copy)]
pub(super) enum Style {
    Dots,
    /// A value holds until the next point.
    Steps,
}

/// One quantity over time.
pub(super) struct Series {
    pub(super) name: &'static str,
    pub(super) style: Style,
    pub(super) points: Vec<(f64, f64)>,
}

impl Backdrop {
    pub(super) fn plot(&self, out: &mut String, title: &str, series: &[Series]) -> fmt::Result {
        let highest =
            series.iter().flat_map(|series| &series.points).map(|point| point.1).fold(1.0, f64::max);
        let step = round_step(highest / 4.0).max(1.0);
        let top = (highest / step).ceil() * step;

        write!(out, "<figure><figcaption><b>{title}</b>")?;
        for (index, series) in series.iter().enumerate() {
            write!(out, "<span><i class='s{index}'></i>{}</span>", series.name)?;
        }
        out.push_str("<span><i class='recycle'></i>recycle</span><span><i class='fault'></i>fault</span>");
        write!(out, "</figcaption><svg viewBox='0 0 {WIDTH} {HEIGHT}' role='img' aria-label='{title}'>")?;
        self.axes(out, step, top)?;
        self.marks(out)?;
        for (index, series) in series.iter().enumerate().rev() {
            self.series(out, series, index, top)?;
        }
        out.write_str("</svg></figure>")
    }

    fn x(&self, hours: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (hours / self.hours).clamp(0.0, 1.0)
    }

    fn axes(&self, out: &mut String, step: f64, top: f64) -> fmt::Result {
        for value in ticks(step, top) {
            let y = y(value, top);
            write!(out, "<path class='grid' d='M{LEFT} {y:.1}H{RIGHT}'/>")?;
            write!(out, "<text x='{}' y='{:.1}' text-anchor='end'>{value}</text>", LEFT - 8.0, y + 4.0)?;
        }
        for hours in ticks(round_step(self.hours / 10.0), self.hours) {
            write!(
                out,
                "<text x='{:.1}' y='{}' text-anchor='middle'>{hours} h</text>",
                self.x(hours),
                HEIGHT - 6.0
            )?;
        }
        Ok(())
    }

    fn marks(&self, out: &mut String) -> fmt::Result {
        for (from, to, label) in &self.recycles {
            let (x, width) = (self.x(*from), (self.x(*to) - self.x(*from)).max(2.0));
            write!(out, "<path class='recycle' d='M{x:.1} {TOP}h{width:.1}V{BOTTOM}H{x:.1}z'>")?;
            write!(out, "<title>{}</title></path>", escape(label))?;
        }
        // Faults that would be drawn on top of each other share one mark.
        for together in
            self.faults.chunk_by(|a, b| (self.x(a.0) / 3.0).floor() == (self.x(b.0) / 3.0).floor())
        {
            let x = together.first().map_or(LEFT, |fault| self.x(fault.0));
            let labels: Vec<_> = together.iter().take(20).map(|fault| escape(&fault.1)).collect();
            write!(out, "<path class='fault' d='M{x:.1} {BOTTOM}V{}l-4 -9h8l-4 9'>", TOP - 6.0)?;
            write!(out, "<title>{}</title></path>", labels.join("\n"))?;
        }
        Ok(())
    }

    fn series(&self, out: &mut String, series: &Series, index: usize, top: f64) -> fmt::Result {
        let class = match series.style {
            Style::Dots => "dots",
            Style::Steps => "steps",
        };
        write!(out, "<path class='{class} s{index}' d='M{LEFT} {BOTTOM}")?;
        for &(hours, value) in &series.points {
            let (x, y) = (self.x(hours), y(value, top));
            match series.style {
                Style::Dots => write!(out, "M{x:.1} {y:.1}h0")?,
                Style::Steps => write!(out, "H{x:.1}V{y:.1}")?,
            }
        }
        out.write_str("'/>")
    }
}

fn y(value: f64, top: f64) -> f64 {
    BOTTOM - (BOTTOM - TOP) * value / top
}

fn ticks(step: f64, last: f64) -> impl Iterator<Item = f64> {
    (0..=(last / step) as u32).map(move |tick| (f64::from(tick) * step * 1e6).round() / 1e6)
}

/// The least of 1, 2, 5, 10, 20 and so on, up and down the decades, that is at least `rough`.
fn round_step(rough: f64) -> f64 {
    let decade = 10f64.powf(rough.max(1e-3).log10().floor());
    [1.0, 2.0, 5.0]
        .map(|factor| factor * decade)
        .into_iter()
        .find(|&step| step >= rough)
        .unwrap_or(10.0 * decade)
}

pub(super) fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('\'', "&#39;")
}
